# Distinct types for volume ids, epochs and log indexes

**Problem.** `VolumeId`, `Epoch` and `LogIndex` were aliases of `std::uint64_t`, and many functions take two of them in a row. Snapshots add a fourth id.

| Option | Verdict |
|---|---|
| `enum class`, like `NodeId` | Every Protobuf accessor, interval and `index + 1` would need a cast, and a cast accepts the wrong id as readily as the right one. Not built. |
| A wrapper that converts to and from the integer, but not to another tag | Chosen. Swapped arguments, assignments and comparisons do not compile. |

**Cost.** The conversions in both directions make `condition ? index : 0` and `std::max(index, message.index())` ambiguous, so those name the type. The change
found no existing mix-up. The digests of simulator seeds 1 to 200 were the same before and after.

**Limit.** A value that has passed through a Protobuf field or through arithmetic is a plain integer again, and converts to any tag.
