/**
 * A cluster's configuration: its layout, identities and typed settings.
 *
 * <p>Each setting is defined once, in {@link com.hexmoor.server.cluster.SettingKeys}, and a later layout extends the
 * earlier ones. Configurations are replaced and never changed, so threads may share them.
 */
package com.hexmoor.server.cluster;
