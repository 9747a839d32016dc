# The systemd unit made the archive read-only

**Found by** a model's reading of `deploy/hexmoor@.service`.

**How it showed, and the cause.** `ProtectSystem=strict` makes a `file:` archive read-only. The unit did not wait for remote mounts, and `Restart=always` restarted a removed node forever.
`ProtectHome=yes` also hid `~/.aws`.

**Fix.** `ProtectSystem=full`, `ProtectHome=read-only`, `After=remote-fs.target` and `Restart=on-failure`. A removed node also exits 0 at a later start. `RequiresMountsFor=` is not used,
because a node must run through an outage of the archive.

**Checked.** `systemd-analyze verify` of systemd 252 accepts the unit. In a mount namespace with `/usr`, `/etc` and `/home` read-only, a cluster wrote to its archive and had no problems; with the archive
read-only too, it wrote nothing. systemd itself was not run, so neither were the order of starts and the restarts.

**Cost.** A node can write wherever its user may, outside those directories. One that gets SIGTERM from outside systemd exits 0, and stays stopped.

**Test.** `SystemdUnitTest`, which only reads the directives.
