# Accelerators: counted like memory, and opened in the sandbox

## The problem

A kind could not open a GPU or NPU unless its node turned the sandbox off for all kinds. `readable` grants no writing and no `ioctl`.
Nothing kept four slots from starting four tasks on a device with room for one.

## How a device is counted

| option | why not, or why |
| --- | --- |
| Paths in `node.toml`, and the kind's `nodes` | Other nodes, `sim` and `check` would not know the limit |
| A lock that the runner takes | Waiting tasks would hold slots, and their time limits would run |
| A key of the plan's block | Plans are stored, and a planner would be granting access |
| **The node's in the fleet file, asked for by the kind, and part of a run's `Share`** | Hosts, `check`, the outlook and the simulator's audit of each node follow from `needs`. No format changes |

A suspended run keeps its device, since its buffers are there. So urgent work stops the holder.

The policy prices slots only. A task on a device is given the *width* of the node's slots over the device's `tasks`, which makes the
market's estimate of its queue right, and gives such tasks lanes of their own. That had two costs, and each got a rule in `execute/starting`:

1. A node saves up slots for a task that does not fit. For a taken device that would idle every other slot for a whole run, so it saves none.
2. A wide task looks dear, so the policy put it behind other work while the device stood idle. Now it goes first within its priority.

The second was found in simulation: three landers of four slots and one GPU, six rovers of two slots, always linked. Tasks take a minute,
and are due in four hours, in which the slots can run 5,760 and the GPUs 720. These are the tasks on time, for one seed:

| GPU tasks | others | the GPU tasks' priority | without rule 2 | with it |
| --: | --: | --- | --: | --: |
| 650 | 4,500 | the same | 4,639 | 5,150 |
| 600 | 5,000 | the same | 5,081 | 5,600 |
| 650 | 4,500 | higher | 5,150 | 5,150 |
| 900 | 7,000 | the same | 5,736 | 5,736 |
| 900 | 7,000 | higher | 5,648 | 5,648 |
| 300 | 4,900 | lower | 5,017 | 5,017 |

The last row loses 183 tasks that could have been on time, since the GPUs wait until the more urgent work is done. Pricing devices in the market would cure that.

## What the sandbox opens

The list comes from public reports of CUDA under Landlock: NVIDIA/OpenShell 710 and 1486, and nolabs-ai/nono 673 and 924.

| what | why |
| --- | --- |
| The device's files, to read, write and control | The driver |
| `/sys/{bus,class,dev,devices,module}`, to read | Libraries find their hardware there. Not all of `/sys`, since the machine's `/tmp` and `/dev/shm` are set aside in two of its folders |
| The processes' folders of `/proc`, to write | `cuInit` fails if it cannot name a thread. Landlock cannot name a later process's folder, so it opens `/proc`, and every other entry gets a read-only mount |

Without namespaces those mounts are missing, and only file modes guard the rest of `/proc` from such a task. Serving just `comm` through the seccomp listener would be narrower,
but would hold up every opening for writing, which a signal can then fail.

A node checks that its user can open each file, before and after a run. Many libraries would otherwise use the processor without a word, and give other bytes.
A run also gives no result if a file's change time has moved, since [its rights may have been gone in between](../runs/a-newcomers-pipeline.md#trying-to-break-them).

## Not tried

No real accelerator could be had. The tests use `/dev/ptmx` and `/dev/zero` as stand-ins, so a driver may need more than this opens. `corvid try` lists what it is refused.
