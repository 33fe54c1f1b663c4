"""The API's answers. A test holds each TypedDict to the node's OpenAPI document."""

from dataclasses import dataclass, field
from typing import Generic, Literal, TypedDict, TypeVar

T = TypeVar("T")

State = Literal["local", "saved", "accepted"]
TaskState = Literal[
    "waiting",
    "local",
    "saved",
    "accepted",
    "failing",
    "disputed",
    "failed",
    "cancelled",
    "skipped",
    "unknown",
]


class DiskFull(TypedDict):
    needed_bytes: int
    free_bytes: int


class AsOf(TypedDict):
    node: str
    mission_s: float
    caught_up: bool
    links: int
    correspondents: int
    heard_s: float | None
    disk_full: DiskFull | None


class View(TypedDict, Generic[T]):
    """One node's knowledge, and how old it is."""

    as_of: AsOf
    answer: T


class Peer(TypedDict):
    node: str
    heard_s: float | None
    retired: bool


class Varying(TypedDict):
    kind: str
    by_processor: bool
    difference: str | None
    text: str


class KindVersion(TypedDict):
    kind: str
    version: str
    latest: bool
    ready: list[str]
    lacking: list[str]
    unheard: list[str]
    varying: Varying | None


class Stored(TypedDict):
    name: str
    hash: str
    size: int


class Submitted(TypedDict):
    plan: str
    name: str
    tasks: int
    known_before: bool
    warnings: list[str]


class Pinned(TypedDict):
    changed: int
    unchanged: int
    unknown: int
    released: int
    revised: int


class Ordered(TypedDict):
    plan: str
    tasks: int
    marked: int
    too_late: int
    left_out: list[str]


class Counts(TypedDict):
    waiting: int
    local: int
    saved: int
    accepted: int
    failing: int
    disputed: int
    failed: int
    cancelled: int
    skipped: int
    unknown: int


class Holding(TypedDict):
    holder: Peer
    tasks: int
    away: bool
    relayed: bool


class Repeat(TypedDict):
    of: str
    number: int
    last: int | None
    every_s: float


class Deed(TypedDict):
    act: str
    author: str | None
    node: str
    at_s: float
    tasks: int
    text: str


class PlanStatus(TypedDict):
    plan: str
    name: str
    submitters: list[str]
    deeds: list[Deed]
    homes: list[Peer]
    submitted_s: float
    begins_in_s: float | None
    repeat: Repeat | None
    tasks: int
    counts: Counts
    flagged: int
    in_doubt: int
    varying: list[Varying]
    withdrawn: int
    replaced: int
    outdated: int
    marked: int
    overridden: int
    late: int
    due_in_s: float | None
    witnesses: list[Peer]
    holders: list[Holding]
    local_on: list[Holding]
    revises: str | None
    edition_of: str | None
    revised: bool


class Expected(TypedDict):
    tasks: int
    on_time: int
    low: int
    high: int
    unknown: int
    without_slot: int


class PriorityOutlook(TypedDict):
    priority: int
    expected: Expected


class BlockOutlook(TypedDict):
    first_task: str
    expected: Expected


class Loss(TypedDict):
    limit: str
    tasks: int
    nodes: list[Peer]
    text: str


class Outlook(TypedDict):
    total: Expected
    by_priority: list[PriorityOutlook]
    by_block: list[BlockOutlook]
    limits: list[Loss]
    doubts: list[Loss]
    awaiting_inputs: int
    more_if_ahead: int


class OtherPlan(TypedDict):
    plan: str
    name: str
    change: int
    text: str


class Checked(TypedDict):
    name: str
    tasks: int
    known_before: bool
    warnings: list[str]
    outlook: Outlook | None
    others: list[OtherPlan]


class OrderPreview(TypedDict):
    plan: str
    name: str
    tasks: int
    before: Outlook
    outlook: Outlook
    others: list[OtherPlan]


class Figures(TypedDict):
    estimated: float
    mean: float
    most: float


class Measured(TypedDict):
    kind: str
    example: str
    accepted: int
    sampled: int
    runtime_s: Figures
    output_bytes: Figures


class Outdated(TypedDict):
    input: str
    named: bool
    text: str


class Task(TypedDict):
    plan: str
    index: int
    name: str
    kind: str
    state: TaskState
    final: bool
    priority: int
    due_in_s: float
    holder: Peer | None
    lease_left_s: float | None
    revision: list[int]
    running: bool
    here: bool
    empty: bool | None
    flagged: bool
    in_doubt: bool
    withdrawn: bool
    lost: bool
    cancelled: bool
    overridden: bool
    gather: bool
    on_request: bool
    replaced: bool
    outdated: Outdated | None


class Withdrawal(TypedDict):
    result: str
    reason: str
    successor: str | None


class CopyToken(TypedDict):
    keeper: Peer
    number: int
    retracted: bool


class Pack(TypedDict):
    pack: str
    state: State
    released: bool
    tokens: list[CopyToken]
    keepers: list[Peer]


class Dataset(TypedDict):
    name: str
    hash: str
    size: int
    tree: bool
    empty: bool
    origin: Literal["raw", "result", "log"]
    made_s: float | None
    plans: list[str]
    state: State
    keepers: list[Peer]
    packs: list[Pack]
    priority: int
    attributes: dict[str, str]
    flagged: bool
    refused: bool
    withdrawn: Withdrawal | None
    replaced: bool
    outdated: Outdated | None


class Lack(TypedDict):
    name: str
    state: TaskState | None
    exists: bool
    place: Peer | None


class Why(TypedDict):
    name: str
    sentence: str
    task: Task | None
    datasets: list[Dataset]
    outputs: list[str]
    successors: list[str]
    lacking: int
    lacks: list[Lack]
    stuck_behind: str | None
    lost_with: str | None
    released: bool
    edition_of: str | None


class Edition(TypedDict):
    name: str
    plan: str
    state: TaskState
    as_of_s: float
    has: int
    lacking: int
    lacks: list[str]
    text: str
    withdrawn: bool
    outdated: bool


class Editions(TypedDict):
    editions: list[Edition]
    next_in_s: float | None
    best: str | None
    best_here: str | None
    withdrawn: Withdrawal | None


class Follower(TypedDict):
    name: str
    tasks: int


class Revised(TypedDict):
    revision: Submitted | None
    kept: int
    to_run: int
    dropped: int
    followers: list[Follower]
    warnings: list[str]
    text: str


class Part(TypedDict):
    plan: str
    name: str
    tag: str
    ranges: list[list[int]]
    replaces: dict[str, list[list[int]]]


class Stuck(TypedDict):
    stuck: int
    local: int
    saved: int
    counts: Counts


class Revisions(TypedDict):
    parts: list[Part]
    history: list[Part]
    tasks: int
    withdrawn: int
    outdated: int
    progress: Stuck


class FeedEvent(TypedDict):
    kind: Literal["final", "delivered"]
    plan: str
    index: int
    name: str
    hash: str
    empty: bool
    flagged: bool
    withdrawn: bool
    revised: bool
    outdated: bool


@dataclass(frozen=True)
class Content:
    """A dataset's bytes. A tree of files is a tar archive, and an `empty` result has none."""

    data: bytes = field(repr=False)
    hash: str
    state: State
    provisional: bool
    tree: bool
    withdrawn: bool
    flagged: bool
    edition: Edition | None = None
    empty: bool = False
    revised: bool = False
    uncompared: bool = False
    outdated: bool = False
    in_doubt: bool = False


class Sealed(TypedDict):
    datasets: int
    list: Stored


class Released(TypedDict):
    datasets: int
    deleted: int


class ReleasePreview(TypedDict):
    datasets: int
    bytes: int
    examples: list[str]
    read_by: list[str]


class FolderUsage(TypedDict):
    prefix: str
    datasets: int
    bytes: int


class Usage(TypedDict):
    datasets: int
    bytes: int
    folders: list[FolderUsage]
    reclaimable_bytes: int
    awaited: list[str]


class SoleKeeper(TypedDict):
    keeper: Peer
    packs: int


class TeamPacks(TypedDict):
    team: str
    packs: int


class ThirdCopies(TypedDict):
    lacking_bytes: int | None
    uncounted: list[str]
    unsettled_packs: int
    warning: str | None


class Unsaved(TypedDict):
    datasets: int
    bytes: int
    keepers: list[SoleKeeper]
    away: list[SoleKeeper]
    lost: list[SoleKeeper]
    teams: list[TeamPacks]
    third_copies: ThirdCopies | None


class Forecast(TypedDict):
    contacts: int
    until_s: float
    revision: int | None


class Published(TypedDict):
    forecast: Forecast
    warnings: list[str]
