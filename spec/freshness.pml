/*
 * One server's freshness stamps, with one replica, and copies of its disk.
 *
 * A write is covered once a stamp that the server took after it is committed, or the server has
 * seen no reason for another stamp. No disk that lacks a covered write of the last active epoch may
 * be reported as fresh, nor as unknown unless a rebuild has followed that write.
 * chain.pml checks what a chain change makes of the reports.
 *
 * Abstractions:
 * - A message is delivered in one step, or never. A crash loses what is not durable.
 * - The other members can always start a new epoch. The replica is a witness if it has the last.
 * - The operator copies the disk to a slot, or exchanges the two, or erases the disk, at any time.
 * - Stamps rise across elections and rebuilds, as terms do.
 *
 * Each MISTAKE_* macro introduces one protocol error, which spec/check.py expects Spin to find.
 */

#define SLOT_COUNT 2
#define FRESH 0
#define UNKNOWN 1
#define STALE 2

typedef Stamp {
  byte value;
  /* The stamps of the disk that this one has replaced. */
  byte replaced_begin;
  byte replaced_end;
  byte unrecorded_end         /* The first stamp of a blank disk, if none was recorded then. */
}

typedef Disk {
  Stamp stamp;
  byte epoch;
  byte write_count;           /* In that epoch. */
  byte freshness              /* Of the replica. */
}

Disk disk;
Disk slots[SLOT_COUNT];

/* The server's process. */
mtype = { IDLE, SYNCING };
mtype step = IDLE;
Stamp next_stamp;
bool is_active;
bool has_stamped;
bool has_changed;
bool has_pending_write;
byte pending_freshness;       /* Not durable yet. */

/* The config service. */
Stamp heard;
Stamp committed;
Stamp backup;
byte last_stamp;
byte last_epoch;

/* History and bounds, which the protocol does not read. */
byte acknowledged_count;
byte covered_count;
byte recorded_count;          /* Those that were covered since the last rebuild. */
byte restart_count;
byte exchange_count;
byte rebuild_count;
bool is_original = true;      /* Then `disk` must not be judged stale. */
byte original_slot = SLOT_COUNT;
byte unrecorded_slot = SLOT_COUNT;  /* Of an original that gave way to a blank disk. */

hidden Disk spare;
Disk blank_disk;              /* Never written. */
hidden byte verdict;

#define MAX(first, second) ((first) > (second) -> (first) : (second))

inline copy_stamp(destination, origin) {
  destination.value = origin.value;
  destination.replaced_begin = origin.replaced_begin;
  destination.replaced_end = origin.replaced_end;
  destination.unrecorded_end = origin.unrecorded_end
}

inline clear_stamp(target) {
  target.value = 0;
  target.replaced_begin = 0;
  target.replaced_end = 0;
  target.unrecorded_end = 0
}

inline copy_disk(destination_disk, origin_disk) {
  copy_stamp(destination_disk.stamp, origin_disk.stamp);
  destination_disk.epoch = origin_disk.epoch;
  destination_disk.write_count = origin_disk.write_count;
  destination_disk.freshness = origin_disk.freshness
}

inline restart_process() {
  restart_count++;
  step = IDLE;
  clear_stamp(next_stamp);
  is_active = false;
  has_stamped = false;
  has_changed = false;
  has_pending_write = false;
  pending_freshness = FRESH;
  /* Only a restart reads the slots. Resetting them after the last one merges equivalent states. */
  if
  :: restart_count == MAX_RESTARTS ->
     copy_disk(slots[0], blank_disk);
     copy_disk(slots[1], blank_disk);
     original_slot = SLOT_COUNT;
     unrecorded_slot = SLOT_COUNT;
     exchange_count = 1
  :: else
  fi
}

/* Every message of the leader carries the stamp that it has heard. */
inline judge_disk() {
  verdict = STALE;
  if
  :: heard.value == 0 ->
#ifdef MISTAKE_UNRECORDED_DISK_IS_FRESH
     verdict = FRESH
#else
     verdict = UNKNOWN
#endif
  :: heard.value != 0 && disk.stamp.value >= heard.value -> verdict = FRESH
#ifndef MISTAKE_REPLACED_DISK_IS_FORGOTTEN
  :: heard.replaced_begin <= disk.stamp.value && disk.stamp.value < heard.replaced_end ->
     verdict = FRESH
#endif
#if defined(MISTAKE_UNSTAMPED_COPY_IS_UNKNOWN)
  :: disk.stamp.value < heard.unrecorded_end -> verdict = UNKNOWN
#elif !defined(MISTAKE_BLANK_DISK_OUTDATES_UNRECORDED_ONE)
  :: disk.stamp.value != 0 && disk.stamp.value < heard.unrecorded_end -> verdict = UNKNOWN
#endif
  :: else
  fi;
  pending_freshness = (is_active -> pending_freshness : MAX(pending_freshness, verdict))
}

inline sync_store() {
#ifndef MISTAKE_VERDICT_IS_NOT_STORED
  disk.freshness = MAX(disk.freshness, pending_freshness);
  pending_freshness = FRESH;
#endif
  disk.write_count = disk.write_count + has_pending_write;
  acknowledged_count = acknowledged_count + has_pending_write;
  has_pending_write = false
}

inline start_stamp() {
  judge_disk();
  last_stamp++;
  copy_stamp(next_stamp, disk.stamp);
  next_stamp.value = last_stamp;
  if
  :: disk.stamp.value < heard.value ->
     next_stamp.replaced_begin = heard.value;
     next_stamp.replaced_end = last_stamp;
#ifdef MISTAKE_SECOND_BLANK_DISK_OUTDATES_UNRECORDED_ONE
     next_stamp.unrecorded_end = 0
#else
     next_stamp.unrecorded_end = (disk.stamp.value == 0 -> heard.unrecorded_end : 0)
#endif
  :: disk.stamp.value == 0 && heard.value == 0 -> next_stamp.unrecorded_end = last_stamp
  :: else
  fi;
  has_changed = false;
  step = SYNCING
}

inline store_stamp() {
#ifndef MISTAKE_STAMP_OVERTAKES_WRITE
  sync_store();
#else
  disk.freshness = MAX(disk.freshness, pending_freshness);
#endif
  copy_stamp(disk.stamp, next_stamp);
  clear_stamp(next_stamp);
  has_stamped = true;
  step = IDLE
}

inline check_seal_report() {
#ifndef MISTAKE_SEAL_PRECEDES_VERDICT
  judge_disk();
#endif
  verdict = MAX(disk.freshness, pending_freshness);
  assert(disk.epoch != last_epoch || verdict != FRESH || disk.write_count >= covered_count);
  assert(disk.epoch != last_epoch || verdict == STALE || disk.write_count >= recorded_count);
  assert(!is_original || verdict != STALE)
}

#ifdef MISTAKE_ONE_STAMP_PER_PROCESS
#define NEEDS_STAMP (!has_stamped)
#else
#define NEEDS_STAMP \
  (has_changed || (!has_stamped && (heard.value == 0 || heard.value != disk.stamp.value)))
#endif
#ifdef MISTAKE_UNJUDGED_STAMP_IS_ECHOED
#define MAY_ECHO true
#else
#define MAY_ECHO has_stamped
#endif

active proctype server() {
  byte slot;
end:
  do
  :: d_step {
       last_epoch < MAX_EPOCH && !has_pending_write ->
       judge_disk();
       last_epoch++;
       disk.epoch = last_epoch;
       disk.write_count = 0;
       disk.freshness = FRESH;
       pending_freshness = FRESH;
       is_active = true;
       has_changed = true;
       acknowledged_count = 0;
       covered_count = 0;
       recorded_count = 0;
       original_slot = SLOT_COUNT
     }
  :: d_step {
       is_active && !has_pending_write && acknowledged_count < MAX_WRITES ->
       has_pending_write = true;
       has_changed = true
     }
  :: d_step { has_pending_write || pending_freshness != FRESH -> sync_store() }
  :: d_step { step == IDLE && NEEDS_STAMP && last_stamp < MAX_STAMP -> start_stamp() }
  :: d_step { step == SYNCING -> store_stamp() }
  :: d_step { MAY_ECHO && disk.stamp.value > heard.value -> copy_stamp(heard, disk.stamp) }
  :: d_step { check_seal_report() }
  :: d_step { restart_count < MAX_RESTARTS -> restart_process() }
  :: atomic {
       exchange_count == 0 ->
       select(slot : 0 .. SLOT_COUNT - 1);
       d_step { copy_disk(slots[slot], disk); slot = 0 }
     }
  :: atomic {
       restart_count < MAX_RESTARTS ->
       select(slot : 0 .. SLOT_COUNT - 1);
       d_step {
         /* The original must be recognized after one stale disk, if its stamp was committed. */
         is_original = (slot == original_slot && disk.freshness == STALE) || slot == unrecorded_slot;
         unrecorded_slot = (exchange_count == 0 && heard.value == 0 && disk.stamp.value != 0 &&
                            slots[slot].stamp.value == 0 -> slot : SLOT_COUNT);
         original_slot = (exchange_count == 0 && committed.value == disk.stamp.value -> slot
                                                                                      : SLOT_COUNT);
         exchange_count++;
         copy_disk(spare, disk);
         copy_disk(disk, slots[slot]);
         copy_disk(slots[slot], spare);
         restart_process();
         slot = 0
       }
     }
  :: d_step { /* The disk is lost. An original that gave way to a blank one stays in its slot. */
       HAS_DISK_LOSS && restart_count < MAX_RESTARTS ->
       clear_stamp(disk.stamp);
       disk.epoch = 0;
       disk.write_count = 0;
       disk.freshness = FRESH;
       is_original = false;
       original_slot = SLOT_COUNT;
       exchange_count++;
       restart_process()
     }
  od
}

active proctype config_service() {
end:
  do
  :: d_step { heard.value > committed.value -> copy_stamp(committed, heard) }
  :: d_step { heard.value > committed.value -> copy_stamp(heard, committed) }  /* An election. */
  :: d_step {
       is_active && step == IDLE && !NEEDS_STAMP && committed.value == disk.stamp.value ->
       covered_count = acknowledged_count;
       recorded_count = acknowledged_count
     }
#ifdef MISTAKE_REBUILD_KEEPS_STAMPS
  :: d_step { copy_stamp(backup, committed) }
#endif
  :: d_step {
       rebuild_count < MAX_REBUILDS ->
       rebuild_count++;
       recorded_count = 0;
       original_slot = SLOT_COUNT;
       copy_stamp(committed, backup);
       copy_stamp(heard, backup)
     }
  od
}
