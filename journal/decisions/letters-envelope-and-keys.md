# Whose letter is it, and which key reads it?

## The problem

A letter has no handshake. Its reader must know the writer from the letter alone, and the writer must know the reader's key before any
word has come. Fleets that 0.4.0 made have one Ed25519 key a node, and some of those nodes are on Mars.

## The key for reading

| Option | Verdict |
| --- | --- |
| `init` makes a second, X25519 key file. This was the design. | A running fleet needs a new secret carried to each node, and each revocation needs a second fingerprint. |
| Convert the Ed25519 key to its Montgomery form | The certificate would be all that is needed. But it uses one key for two jobs, and needs another crate. |
| **Derive it from `node.key` with HPKE's `DeriveKeyPair`** | Chosen. A separate key, no new file, and it falls with the certificate. |

Only the last was built. It derives from the key's encoding, so a tool that encodes the same key differently changes the letter key. The next
section mends that too.

## Trust

The design had the charter list both public keys. Then a rekeyed Earth cannot tell Mars of its new key: the charter that has it would come in a
letter that Mars refuses. So a letter carries its writer's certificate, a few hundred bytes, and is checked by the verifier and the roster that
sessions use. There is one rule for who belongs.

The charter's list is then only a shortcut. Each letter also has its writer's X25519 key, and a node that can verify a letter but not decrypt it
answers with a greeting. A node with no key for a peer seals an empty letter to itself and posts that. So "no key", "stale key" and "new key" are
one case. The list saves up to a round trip after each start, which between one-way passes is hours. It costs about 150 bytes a node.

An anonymous sender can make a node check two signatures a letter, and nothing more. A replay of an unreadable letter draws one small greeting.

## A wrong guess

I took it that a newcomer only has to attach its charter. But the node that it writes to must already read its inbox, and that node refused to start with
an unknown name under `[mail.peers]`. Writing the test showed it. Such a route now only receives, until the fleet file has the name.

## What was seen

- A fleet that the release 0.4.0 made and ran was restarted on a shared folder with no new `init`. It moved 200 MB in under 5 s. A new `init` then
  made no new keys, and its charter crossed by letter.
- Of 20,000 mangled letters none opens. With the signature check taken out, that test and the one for impostors fail.
- With greetings taken out, the tests of a fleet without a list and of a newcomer fail.

## Left open

Letters have no forward secrecy. A node reads only its own wire version: 6 is the first with letters, so the next version must also read this one.
