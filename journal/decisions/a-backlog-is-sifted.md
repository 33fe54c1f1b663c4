# A backlog is sifted, not listed

## The problem

The exchange listed every shard that might differ, at about 17 bytes each, before it sent any. A contact of 90 seconds at 250 kbit/s carries 2.8 MB.
So a node that lacked 200,000 shards [never gained any](../bugs/restart-summary-cuts-node-off.md), and one that lacked 25,000 plans [got known tokens late](../bugs/new-plans-block-known-tokens.md).
Either side may restart between contacts, and a start's versions mean nothing to the next.

## The options

Only the last was built. The others lost by arithmetic.

| Option | Verdict |
| --- | --- |
| Store how far the list has come | A new record for each peer, which an old disk or a third node makes wrong. Known tokens would still wait for their part of the list |
| The side with less lists | Its list outgrows a contact as it catches up |
| List one band of keys at a time | It resumes, but costs 17 bytes for each shard that both have. Known tokens in the last band wait for all the others |
| An invertible Bloom table | About 16 bytes for each difference, and nothing decodes until all has come |
| First exchange only the plans that are not filed | A withdrawal or a retry of a filed plan would wait |
| **Fixed buckets, and Bloom filters of the unequal ones** | Built, in `sync/sieve` and `sync/session/sifting` |

## The rule

An exchange that is short, or that narrowing makes short, is as before. Otherwise:

1. Both send a digest of each of 16,000 buckets. All of a plan is in one bucket, and releases have the last eighth.
2. The side with fewer tokens sends a filter of the keys of those in unequal buckets. The other answers in kind, unless the first can have few that it lacks.
   The ordinary exchange then runs on the tokens that pass both. A filter errs only towards comparing too much, so this is exact.
3. Each sends filters of its shards in a few unequal buckets, two bytes for each, and is sent the rest, [paced](bulk-is-paced.md).
4. The ordinary exchange runs on what the filters hid. Only this brings terms and answers, and makes a node level.

A bucket that has crossed is equal at the next contact, with any peer, so nothing is stored. An unequal one has a real difference, so each filter brings something.

Tokens now overtake new plans, so a plan is [announced as a hold](holds-are-announced.md). Without that, a full keeper deleted the input of an overtaken plan in `so_it_does_for_an_overtaken_plan`.
Votes need nothing new: a witness knows its own, and a new term still follows all that its sender knew.

## Wrong guesses

- We first narrowed for four rounds before the sieve, and for four more among the tokens. With 2 s of delay, known tokens then took over 60 s, and beside 3 million shards a contact ended before the sieve began.
  A round is now repeated only if the last one gained much.
- The tokens were first compared as whole dossiers, which spares reading the filed ones. But each definition that was still being pulled made its dossier differ.
- The higher node first sent its filter first. That fails if it has 2 million keys and the other has few.
- An announcement was a message of its own at each opening. With one for every plan, that shifted the order of nearly all exchanges, so it now goes with the first facts.
- The generic test's 28 cases passed while 5 of 350 failed, all with 2 s of delay.

## The cost

Up to 96 kB each way, up to 480 kB for a filter of tokens, and about four round trips, in each contact until the node is level. Each side goes through its ledger three more times, each in one step.
A node that is far behind with two peers may be sent a bucket by both. Each new plan changes two small shards more.

## What is left

- If the side with fewer tokens has over 480,000 shards of them in unequal buckets, or over 16,000 are still in doubt after narrowing, step 2 is left out. Known tokens then come with their buckets, and may take several contacts.
  `known_tokens_come_first_beside_three_million_shards` is expected to fail. Telling which of a million keys a peer has takes bytes in proportion, so any design has some such limit, though this one is not the least.
- By reading: plans that 0.7.0 stored were never announced, and an announcement counts for one `silence` and only while its node is not gone. A full keeper that lacks over 5,000 plans can otherwise delete released data that one of them reads.
- By reading: a node that has a revision's cancels and not yet its header takes a result that is built on a replaced task for the latest, as it did before it heard of either.
- Letters still send their backlog in the order of its keys.
