# A bad sector in a file's last page stopped a sequencer at every start

Found by a model testing disk faults on ext4, over a device that fails one block until it is overwritten.

## Cause

The [repair of an unreadable page](unreadable-log-sector.md) wrote only the file's own bytes. The last page is usually partial, and ext4 reads a page before it writes a part of it. The simulated disk let such a write succeed.

## Fix

The whole page is written, and the file is truncated to its size again.

A running sequencer that appends to a bad page, such as one of a recycled segment, still exits as after any failed write. Its restart repairs the page.

## Test

`LogRepairTest.startsWithUnreadableSectors`, whose disk now fails such a write
