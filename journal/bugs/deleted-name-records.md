# Records of deleted names grow without a bound (open)

**Found by** code review.

**How it shows.** Each distinct name of a deleted volume leaves about 60 bytes in etcd, and an entry in each replica's memory, for good.

**Cause.** The record keeps an old client without TLS from opening another tenant's later volume of that name. Nothing
proves that no such client remains: a VM's definition can outlast its volume by years.

| Option, none of them built | Why it was rejected |
|---|---|
| Erase records by age or count | An old client could then open another tenant's volume |
| Fold them into a filter of fixed size | As it fills, it refuses the plain names of new volumes |
| Refuse deletions or new names at a limit | It stops a zone long before etcd's quota of 8 GiB would |

**Test.** `NameReuseTest.RecordsOfDeletedNamesAreNeverErased` asserts that it still occurs.
