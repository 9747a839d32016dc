# Transport: one loop, one write for each link, BoringSSL

## Problem

On the test machines a message costs 50-95 us of CPU, mostly in the kernel, and most ledger machines have one core. The runtime had to add as little as possible to that, with mutual TLS on every link and timers well under a millisecond.

## The node thread

The first plan was an ordinary Netty event loop, with `doWork` as a task that reschedules itself. It was dropped before it was measured: that loop runs tasks until none is left or a long quantum ends, so a busy node would not poll its sockets. `NodeLoop` drives a `ManualIoEventLoop` instead: poll, deliver for at most 10 ms, `doWork`, then one write for each link that has output. On one core there is no other thread and no handoff. With more cores, I/O threads do TLS and system calls.

A message is copied once on each side, apart from TLS: into a pooled direct buffer, and from the decrypted buffer into the array that the node keeps. An idle link holds no frame buffer and costs one timer tick a second.

## TLS provider

`LinkBenchmark` (server tests) echoes messages between two runtimes on loopback with `io_threads=0`, and reports one node thread's CPU time to receive and send one message. Three runs of each provider, in simultaneous pairs, on a 32-core machine with a load average near 40 from other work:

| Provider | 200 bytes | 64 KiB | Round trips/s at 64 KiB |
|---|---|---|---|
| BoringSSL | 15.8, 17.6, 18.1 us | 148, 109, 91 us | 5,169, 7,069, 6,884 |
| JDK 25 | 23.2, 21.7, 25.5 us | 214, 188, 188 us | 3,631, 4,124, 4,095 |

BoringSSL needs about 27% less CPU for small messages and 40% less for large ones, so it is the default. `tls_provider=jdk` selects the other, which is also the fallback where the native library does not load.

In the same runs a 300 us timer fired 92-105 us late at p50, of which 50 us is the kernel's timer slack, and 1.1-1.7 ms late at p99 on that oversubscribed machine.

## Many connections

10,000 authenticated, idle client connections raised a gateway's resident memory from 142 to 264 MB, about 12 KB each, and it then used 3% of a core (one run).

## Identity

A certificate's subject is the node id and the cluster id. Links between nodes check that subject and not the host name, so several nodes can share a host and a node can move. The connecting side sends nothing until the subject is the node that it dialed.

Metrics need a token, but only gateways have the token table. Accepting the configured admin token everywhere would have ignored its revocation, and replicating the table to 1,000 nodes would have loaded the leader. A node therefore asks a gateway over a control link.

## Liveness

Silence is counted in timer ticks and not in elapsed time. Otherwise a process that resumes from a pause would close all its links before it has read the data that waits in them.

## A wrong guess

`status` first treated nodes as down after 1.5 s without any answer. On a machine with a load average of 340 it reported 132 running nodes as down, because the first TLS handshakes took longer. It now waits up to 10 s for the first answer, and then at least as long again as the answers have taken.
