# Containers

One agent runs on each node, with the node's address, and shares one folder with the servers. Its entry point joins once, and later starts without the fleet. An agent that cannot run the sandbox says so at its start, and goes on.

| Question | Rejected, by reasoning | Chosen |
|---|---|---|
| Where the agent runs | In each server's pod. Every pod would be a host in the log | One for each node |
| Where its socket is | In `/run`, as in the package. The tables must outlast a reboot, so each server would need two mounts | On the disk, beside the tables |
| When it joins | At every start. That waits up to two minutes for a paused fleet | Only if its address is new |
| If the kernel lacks something | Refuse to start. Its servers would then get no signatures | Log an error, and raise an alert |

## What we ran

The machine had no Docker engine and no registry, and `crun` does not support its hybrid cgroups. So no container runtime was tested.
Podman 4.3 built the image with `--isolation chroot`, on a base from `debootstrap`. `tests/transcripts/containers.md` then passed with `buildah run` in place of its namespaces, under the default seccomp profile, which refuses `unshare`.
Its first run failed, because Buildah gives 1,024 descriptors. The new check at the start named that cause.

`kubernetes-validate --strict` accepts both manifests.
