# Typed settings

## Problem

69 settings were read by string, each with a default at the call. `archive_interval_millis` had its default in four places, and
`restored_position` in nine. Ranges were in one class, and descriptions in eight pages.

## Decision

`SettingKeys` defines each setting's type, range, default and description, and a test generates the settings page from it.

A default that follows the heap or the cluster's size stays with its reader, and the definition describes it. The alternative, a
function in the definition, needs inputs that only the reader has, such as one replica's share of the id budget. The two forms
are different types, so a reader can neither omit a derived default nor replace a constant one.
