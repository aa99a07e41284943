# Where we use the Raft library otherwise than it is documented

**Decision.** The lineage of a log travels in a snapshot's `Data`. The other departures from the documents of `go.etcd.io/raft` stay, and `commit/library_test.go` holds each against the library alone.

**Figure.** Six tests, which pass with version 3.7.0. A review had found no failure from any of these departures.

**We would undo it** when an upgrade of the library fails one of those tests.

| what we do | why we don't follow the documents |
|-|-|
| Propose an empty `ConfChange` with the roster as its context, and apply changes of our own making | A voter goes by the newest committed roster that it has heard of, in its log or not, and by none before it is kept beside its key. [An old disk needs that](changing-voters.md). |
| Name every other member as a learner, and answer for one made-up voter | The library knows only majorities, and [two offices need other quorums](two-offices.md#why-the-library-no-longer-counts). |
| Save no `ConfState`, and fill one in when a snapshot arrives | The roster is the one record. A second could disagree with it after a restore. |
| Acknowledge committed entries before they are applied | An entry may have to wait for commits that come by anti-entropy. The library would refuse to campaign meanwhile. |
| Raise the term with a made-up response | The documented way is to make a new node from the storage. That node would take entries that are not yet synced for stable ones. |

The lineage lay in an unknown protobuf field so that release 0.1.0 could ignore it. It guards against a fork, and survived only because the library happens to copy unknown fields. An old snapshot is converted as it is loaded.
