package com.hexmoor.server.sequencer.state;

import com.google.protobuf.ByteString;
import com.hexmoor.protocol.codec.ByteReader;
import com.hexmoor.protocol.codec.ByteWriter;
import com.hexmoor.server.messages.SchemaMessages;
import com.hexmoor.server.objects.manifest.Manifests;
import com.hexmoor.server.schema.Catalog;
import com.hexmoor.server.schema.Manifest;
import com.hexmoor.server.schema.ManifestSummary;
import java.util.List;

/**
 * A log's last manifest, and the branches that identify the earlier ones. Together those manifests are its <em>lineage</em>. Logs that
 * continue from copies of the same disks start different branches, so a branch id and a number determine one manifest.
 */
public final class LogCatalog {
    public static final LogCatalog EMPTY = new LogCatalog(Catalog.getDefaultInstance());

    static final int MAX_BRANCH_COUNT = 256;

    private final Catalog catalog;
    private final ManifestSummary summary;

    private LogCatalog(Catalog catalog) {
        this.catalog = catalog;
        summary = catalog.hasManifest()
                ? Manifests.createSummary(catalog.getManifest())
                : ManifestSummary.getDefaultInstance();
    }

    /** Returns the catalog of a restored cluster before its first entry. */
    public static LogCatalog createRestored(Manifest initialManifest) {
        return EMPTY.addBranch(initialManifest.getBranchId()).withManifest(initialManifest);
    }

    /** knownTokens are those that {@link #encode} was given. */
    static LogCatalog decode(ByteReader in, ByteString knownTokens) {
        Catalog stored = SchemaMessages.parseBody(Catalog.parser(), new ByteReader(in.readSizedBytes()));
        return new LogCatalog(
                stored.getOmitsTokens()
                        ? stored.toBuilder()
                                .clearOmitsTokens()
                                .setManifest(stored.getManifest().toBuilder().setTokens(knownTokens))
                                .build()
                        : stored);
    }

    /** Leaves out the manifest's tokens if they equal knownTokens. They can take megabytes, and rarely change. */
    public ByteWriter encode(ByteWriter out, ByteString knownTokens) {
        Catalog stored = hasManifest() && getManifest().getTokens().equals(knownTokens)
                ? catalog.toBuilder()
                        .setOmitsTokens(true)
                        .setManifest(getManifest().toBuilder().clearTokens())
                        .build()
                : catalog;
        return out.writeSizedBytes(stored.toByteArray());
    }

    public boolean hasManifest() {
        return catalog.hasManifest();
    }

    /** Returns the last manifest, or before the first an empty one with number 0. */
    public Manifest getManifest() {
        return catalog.getManifest();
    }

    public ManifestSummary getSummary() {
        return summary;
    }

    /** Returns the id of the last branch, or 0 until a leader has started one. */
    public long getBranchId() {
        return catalog.getBranchesCount() == 0
                ? 0
                : catalog.getBranchesList().getLast().getId();
    }

    /** Returns this catalog with a branch for the following manifests, which replaces a last branch without any. */
    public LogCatalog addBranch(long branchId) {
        long firstNumber = summary.getNumber() + 1;
        List<Catalog.Branch> used = catalog.getBranchesList().stream()
                .filter(branch -> branch.getFirstManifestNumber() < firstNumber)
                .toList();
        return new LogCatalog(catalog.toBuilder()
                .clearBranches()
                .addAllBranches(used.subList(Math.max(0, used.size() + 1 - MAX_BRANCH_COUNT), used.size()))
                .addBranches(Catalog.Branch.newBuilder().setId(branchId).setFirstManifestNumber(firstNumber))
                .build());
    }

    /** Returns this catalog with content as its next manifest, whose branch, number and parent it sets. */
    public LogCatalog addManifest(Manifest.Builder content) {
        return withManifest(content.setBranchId(getBranchId())
                .setNumber(summary.getNumber() + 1)
                .setParentHash(summary.getHash())
                .build());
    }

    /** Returns the id of the restored cluster that has fenced this log, or an empty string. */
    public String getSuccessorId() {
        return catalog.getSuccessorClusterId();
    }

    public LogCatalog addFence(String successorId) {
        return new LogCatalog(
                catalog.toBuilder().setSuccessorClusterId(successorId).build());
    }

    /** Returns whether this log has committed other. One that precedes the last MAX_BRANCH_COUNT branches counts as foreign. */
    public boolean isInLineage(ManifestSummary other) {
        if (other.getNumber() >= summary.getNumber()) {
            return other.getHash().equals(summary.getHash());
        }
        for (Catalog.Branch branch : catalog.getBranchesList().reversed()) {
            if (branch.getFirstManifestNumber() <= other.getNumber()) {
                return branch.getId() == other.getBranchId()
                        && other.getSuccessorClusterId().isEmpty();
            }
        }
        return false;
    }

    private LogCatalog withManifest(Manifest manifest) {
        return new LogCatalog(catalog.toBuilder().setManifest(manifest).build());
    }
}
