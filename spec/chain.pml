/*
 * One volume's replication, chain change, read leases and partial members.
 *
 * Abstractions:
 * - A receiver reads the sender's state in one step. A delayed message commutes with the sender's
 *   later steps, and a lost one is a step that is never taken.
 * - A record is identified by the epoch in which the head assigned its index. A committed index
 *   without a record is a gap.
 * - A member grants leases as soon as it is active, and they expire only when the config service
 *   waits for them. Reads are not steps: the monitor checks every server that could answer one.
 * - The members of an epoch are ordered by server index.
 * - A change of config leader abandons the proposal, as does a change of its servers.
 * - With MAX_DELEGATIONS 1, the head may run one change, concurrently with any later proposal. The
 *   config service adopts its decision at any time, or never unless a seal report carries it.
 * - With MAX_STANDBY_CHANGES 1, one member that stays may run the leader's proposal beside it, with
 *   the same epoch. It takes the place of the delegated change.
 * - With MAX_ROLLBACKS 1, the operator may confirm a witness whenever the witnesses do not suffice.
 *   The writes that it lacks then no longer count as committed or acknowledged. A Prepare may then
 *   also be interrupted after it has raised the commit index.
 * - A log that a restart has cut at a damaged record counts as an old disk.
 * - With MAX_DISK_FAULTS 2, two old disks may hide a write that no other member has any more. The
 *   search ends there, because no rule can detect that.
 * - With HAS_STAMPS 1, an old disk is either stale until its next activation, or passes for fresh
 *   (freshness.pml). Only one that passes may hide a write. Otherwise every disk is unknown.
 * - With HAS_SKIPS 1, every missing member is skipped. Two old disks that pass may then also hide a
 *   write that a skipped member has.
 *
 * Each MISTAKE_* macro introduces one protocol error, which spec/check.py expects Spin to find.
 */

#define ALL_SERVERS ((1 << SERVER_COUNT) - 1)
#define BIT(server) (1 << (server))
#define CONTAINS(set, server) (((set) & BIT(server)) != 0)
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
#define FOR_SERVERS(server) for (server : 0 .. SERVER_COUNT - 1)
#define FOR_INDEXES(index) for (index : 1 .. MAX_INDEX)
#define RECORD(replica, index) replica.records[(index) - 1]

typedef Replica {
  byte prepared_epoch;
  byte previous_epoch;        /* Of the last Prepare that it began; 0 without MAX_ROLLBACKS. */
  byte commit_index;
  byte last_index;
  bool has_decision;
  byte records[MAX_INDEX]
}

typedef Server {
  Replica replica;
  Replica old_replica;        /* As it was before the last Prepare; an old disk may hold it. */
  byte durable_index;
  byte durable_commit_index;

  /* Lost in a restart. */
  byte sealed_epoch;
  byte first_prepared_epoch;
  byte active_epoch;
  byte members;

  /* The epoch of the unexpired lease that this server granted to each other server. */
  byte lease_epochs[SERVER_COUNT];

  /* The config service's record of a retained replica. */
  byte dropped_from_epoch;
  byte retained_base_index
}

Server servers[SERVER_COUNT];

/* Committed in the config service. */
byte active_epoch = 1;
byte active_members = INITIAL_MEMBERS;
byte active_last_index;
byte new_disks;               /* Members whose disk identity changed. */
byte rollback_epoch;
byte rollback_previous_epoch;
byte rollback_last_index;

byte stale_servers;           /* Each knows its own verdict. */

/* The leader's proposal. */
mtype = { IDLE, SEALING, PREPARING };
mtype phase = IDLE;
byte proposed_epoch = 1;
byte proposed_members;
byte sealed_servers;
byte witnesses;
bool has_unrestarted_witness;
byte fresh_witnesses;
byte base_index;
byte last_index;
byte source;
byte prepared_servers;
bool is_decision_reported;
bool is_confirmed;
#if MAX_STANDBY_CHANGES > 0
/* As above, among proposed_members only. */
bool has_unrestarted_member;
byte member_last_index;
byte member_source;
#endif

/* The change that the head, or a standby runner in its place, runs. */
mtype = { RECORDING, ACTIVATING };
typedef Delegation {
  mtype step = IDLE;
  byte head;
  byte source;
  bool is_standby;
  byte previous_epoch;        /* 0 until the change starts. */
  byte old_members;
  byte epoch;
  bool may_revert;            /* The next epoch is reserved for a return to the old members. */
  byte members;
  byte awaited_servers;
  byte restarted_servers;     /* They ignore the head's requests. */
  byte new_disks;
  byte base_index;
  byte last_index
}
Delegation delegation;

/* History and bounds, which the protocol does not read. */
byte committed_records[MAX_INDEX];
byte acknowledged_index;
bool has_discarded_commit;
byte restart_count;
byte disk_fault_count;
byte old_disk_count;          /* Those that are not stale. */

hidden byte i, j, count, value;
hidden byte is_readable;

#define SELF servers[self]
#define MINE servers[self].replica
#define IS_ACTIVE (SELF.active_epoch != 0 && SELF.sealed_epoch <= SELF.active_epoch)
#define IS_HEAD ((SELF.members & (BIT(self) - 1)) == 0)
#define IS_TAIL ((SELF.members >> (self + 1)) == 0)
#define HAS_RUN_SINCE(epoch) \
  (SELF.first_prepared_epoch != 0 && SELF.first_prepared_epoch <= (epoch))
#define SERVES(server, epoch) \
  (servers[server].active_epoch == (epoch) && servers[server].sealed_epoch <= (epoch))
#define IS_DECISION_PENDING(server) \
  (servers[server].replica.has_decision && delegation.previous_epoch == active_epoch)
#ifdef MISTAKE_DECIDED_EPOCH_COUNTS_AS_COMMITTED
#define KNOWN_EPOCH(server) \
  (servers[server].replica.has_decision -> servers[server].replica.prepared_epoch \
                                         : servers[server].replica.previous_epoch)
#else
#define KNOWN_EPOCH(server) servers[server].replica.previous_epoch
#endif
#ifdef MISTAKE_DIVERGENT_REPLICA_TRUSTED
#define IS_DIVERGENT(server) false
#else
#define IS_DIVERGENT(server) \
  (servers[server].replica.prepared_epoch < rollback_epoch && \
   KNOWN_EPOCH(server) < rollback_epoch && \
   (KNOWN_EPOCH(server) > rollback_previous_epoch || \
    servers[server].replica.commit_index > rollback_last_index))
#endif

inline copy_replica(destination, origin) {
  destination.prepared_epoch = origin.prepared_epoch;
  destination.previous_epoch = origin.previous_epoch;
  destination.commit_index = origin.commit_index;
  destination.last_index = origin.last_index;
  destination.has_decision = origin.has_decision;
  FOR_INDEXES(i) { RECORD(destination, i) = RECORD(origin, i) }
}

inline truncate_log(target, index) {
  target.last_index = index;
  FOR_INDEXES(i) {
    RECORD(target, i) = (i > target.last_index -> 0 : RECORD(target, i))
  }
}

/* Indexes without a record become a gap. No two servers may commit different records. */
inline commit_through(index) {
  do
  :: MINE.commit_index < index ->
     MINE.commit_index++;
     value = RECORD(MINE, MINE.commit_index);
     if
     :: value != 0 ->
        assert(committed_records[MINE.commit_index - 1] == 0 ||
               committed_records[MINE.commit_index - 1] == value);
        committed_records[MINE.commit_index - 1] = value
     :: else
     fi
  :: else -> break
  od;
  MINE.last_index = (MINE.last_index < MINE.commit_index -> MINE.commit_index : MINE.last_index)
}

inline sync_store() {
  SELF.durable_index = MINE.last_index;
  SELF.durable_commit_index = MINE.commit_index
}

inline restart_process() {
  sync_store();
  SELF.sealed_epoch = 0;
  SELF.first_prepared_epoch = 0;
  delegation.restarted_servers =
      (delegation.step == IDLE -> 0 : delegation.restarted_servers | BIT(self));
#ifndef MISTAKE_RESTART_RESUMES_EPOCH
  SELF.active_epoch = 0;
  SELF.members = 0
#endif
}

inline delete_replica(server) {
  servers[server].replica.prepared_epoch = 0;
  servers[server].replica.previous_epoch = 0;
  servers[server].replica.commit_index = 0;
  servers[server].replica.has_decision = false;
  truncate_log(servers[server].replica, 0);
  servers[server].durable_index = 0;
  servers[server].durable_commit_index = 0;
  servers[server].active_epoch = 0;
  servers[server].members = 0
}

/* Takes the next record from the predecessor. */
inline receive_record() {
  j = self - 1;
  do
  :: !CONTAINS(SELF.members, j) -> j--
  :: else -> break
  od;
  if
  :: SERVES(j, SELF.active_epoch) && servers[j].replica.last_index > MINE.last_index ->
     MINE.last_index++;
     RECORD(MINE, MINE.last_index) = RECORD(servers[j].replica, MINE.last_index)
  :: else
  fi
}

/* The tail commits and acknowledges what durable_index covers. */
inline commit_at_tail() {
  count = 0;
  FOR_SERVERS(j) {
#ifdef MISTAKE_TAIL_IGNORES_DURABLE_INDEX
    value = (j == self);
#else
    value = CONTAINS(SELF.members, j);
#endif
    count = count + (value && !(SERVES(j, SELF.active_epoch) &&
                                servers[j].durable_index > MINE.commit_index))
  }
  if
  :: count == 0 ->
     j = MINE.commit_index + 1;
     commit_through(j);
     acknowledged_index = (j > acknowledged_index -> j : acknowledged_index)
  :: else
  fi
}

inline receive_commit() {
  FOR_SERVERS(j) {
    if
    :: j > self && SERVES(j, SELF.active_epoch) -> commit_through(servers[j].replica.commit_index)
    :: else
    fi
  }
}

/* Fills one gap from any server that has committed that index. */
inline backfill_index() {
  count = 0;
  FOR_INDEXES(i) {
    FOR_SERVERS(j) {
      if
      :: count == 0 && i <= MINE.commit_index && RECORD(MINE, i) == 0 && !IS_DIVERGENT(j) &&
         i <= servers[j].replica.commit_index && RECORD(servers[j].replica, i) != 0 ->
         RECORD(MINE, i) = RECORD(servers[j].replica, i);
         sync_store();
         count++
      :: else
      fi
    }
  }
  skip
}

inline seal_replica(new_epoch) {
  SELF.sealed_epoch = new_epoch;
  if
  :: SELF.dropped_from_epoch != 0 && MINE.prepared_epoch >= SELF.dropped_from_epoch ->
#ifdef MISTAKE_RETURNING_REPLICA_KEEPS_SUFFIX
     commit_through(MINE.last_index);
#endif
     commit_through(SELF.retained_base_index)
  :: else
  fi;
  sync_store()
}

inline handle_seal() {
  seal_replica(proposed_epoch);

  /* The config service merges the report into the proposal. */
#ifndef MISTAKE_REPORTED_DECISION_IGNORED
  is_decision_reported = is_decision_reported || IS_DECISION_PENDING(self);
#endif
  sealed_servers = sealed_servers | BIT(self);
  if
  :: CONTAINS(active_members & ~new_disks, self) && !IS_DIVERGENT(self) &&
     MINE.prepared_epoch >= active_epoch ->
     witnesses = witnesses | BIT(self);
     fresh_witnesses = fresh_witnesses | (HAS_STAMPS -> BIT(self) & ~stale_servers : 0);
#if MAX_STANDBY_CHANGES > 0
     has_unrestarted_member = has_unrestarted_member ||
         (CONTAINS(proposed_members, self) && HAS_RUN_SINCE(active_epoch));
#endif
     has_unrestarted_witness = has_unrestarted_witness || HAS_RUN_SINCE(active_epoch)
  :: else
  fi;
  base_index =
      (!IS_DIVERGENT(self) && MINE.commit_index > base_index -> MINE.commit_index : base_index);
#ifdef MISTAKE_LONGEST_LOG_IGNORES_EPOCH
  value = MINE.last_index;
#else
  value = (MINE.prepared_epoch >= active_epoch -> MINE.last_index : MINE.commit_index);
#endif
#if MAX_STANDBY_CHANGES > 0
  if
  :: CONTAINS(proposed_members, self) && value > member_last_index ->
     member_last_index = value;
     member_source = self
  :: else
  fi;
#endif
  if
  :: !IS_DIVERGENT(self) && value > last_index -> last_index = value; source = self
  :: else
  fi
}

inline start_delegation(runner) {
  delegation.step = SEALING;
  delegation.head = runner;
  delegation.source = runner;
  delegation.previous_epoch = active_epoch;
  delegation.old_members = active_members;
  delegation.epoch = proposed_epoch;
  delegation.members = proposed_members;
  delegation.awaited_servers = active_members | proposed_members
}

inline start_standby_change() {
  delegation.is_standby = true;
  start_delegation(self);
  handle_seal()
}

/* The runner gives up if an old member has restarted, and otherwise takes the longest log among
   the new members. */
inline merge_standby_report() {
  if
  :: CONTAINS(delegation.old_members, self) && !HAS_RUN_SINCE(delegation.previous_epoch) ->
     delegation.head = SERVER_COUNT
  :: else
  fi;
  value = (MINE.prepared_epoch >= delegation.previous_epoch -> MINE.last_index : MINE.commit_index);
  if
  :: CONTAINS(delegation.members, self) && value > delegation.last_index ->
     delegation.last_index = value;
     delegation.source = self
  :: else
  fi
}

inline begin_prepare(old_epoch, new_base) {
#if MAX_DISK_FAULTS > 0
  copy_replica(SELF.old_replica, MINE);
#endif
  if
  :: IS_DIVERGENT(self) -> MINE.commit_index = 0; truncate_log(MINE, 0)
  :: else
  fi;
  if
#ifndef MISTAKE_LONGEST_LOG_IGNORES_EPOCH
  :: MINE.prepared_epoch < old_epoch -> truncate_log(MINE, MINE.commit_index)
#endif
  :: else
  fi;
#if MAX_ROLLBACKS > 0 && !defined(MISTAKE_INTERRUPTED_PREPARE_FORGETS_CHECK)
  MINE.previous_epoch = old_epoch;
#endif
  commit_through(new_base)
}

inline prepare_replica(new_epoch, old_epoch, new_base, new_last, log_source) {
  begin_prepare(old_epoch, new_base);
  FOR_INDEXES(j) {
    if
    :: j > new_base && j <= new_last -> RECORD(MINE, j) = RECORD(servers[log_source].replica, j)
    :: else
    fi
  }
  truncate_log(MINE, new_last);
  MINE.prepared_epoch = new_epoch;
  SELF.first_prepared_epoch =
      (SELF.first_prepared_epoch == 0 -> new_epoch : SELF.first_prepared_epoch);
  SELF.active_epoch = 0;
  SELF.members = 0;
  sync_store()
}

inline handle_prepare() {
  if
  :: MINE.prepared_epoch != proposed_epoch ->
     prepare_replica(proposed_epoch, active_epoch, base_index, last_index, source)
  :: else
  fi;
  prepared_servers = prepared_servers | BIT(self)
}

inline activate_replica(new_epoch, new_members, new_last) {
  /* A standby runner's last index may include a write of the new epoch. */
  j = (new_last < MINE.last_index -> new_last : MINE.last_index);
  commit_through(j);
  sync_store();
  stale_servers = stale_servers & ~BIT(self);
  SELF.active_epoch = new_epoch;
  SELF.members = new_members;
  FOR_SERVERS(j) {
    SELF.lease_epochs[j] = (CONTAINS(new_members, j) -> new_epoch : SELF.lease_epochs[j])
  }
  skip
}

inline handle_activation() {
  MINE.has_decision = false;
  activate_replica(active_epoch, active_members, active_last_index)
}

/* A request that the head has sent may arrive after the head has failed. */
inline handle_change_request() {
  if
  :: delegation.step == SEALING ->
     seal_replica(delegation.epoch);
     if
     :: delegation.is_standby -> merge_standby_report()
     :: else
     fi;
     delegation.base_index =
         (MINE.commit_index > delegation.base_index -> MINE.commit_index : delegation.base_index)
  :: delegation.step == PREPARING && MINE.prepared_epoch != delegation.epoch ->
     prepare_replica(delegation.epoch, delegation.previous_epoch, delegation.base_index,
                     delegation.last_index, delegation.source)
  :: delegation.step == RECORDING ->
#ifndef MISTAKE_LEAVING_MEMBER_FORGETS_DECISION
     MINE.has_decision = true
#else
     skip
#endif
  :: delegation.step == ACTIVATING && SELF.active_epoch == 0 ->
     MINE.has_decision = true;
     activate_replica(delegation.epoch, delegation.members, delegation.last_index)
  :: else
  fi;
  delegation.awaited_servers = delegation.awaited_servers & ~BIT(self)
}

inline start_next_step() {
  if
  :: delegation.step == SEALING ->
     delegation.step = PREPARING;
     delegation.last_index = (delegation.is_standby -> delegation.last_index : MINE.last_index);
     delegation.awaited_servers = delegation.members
  :: delegation.step == PREPARING ->
     delegation.step = RECORDING;
     delegation.awaited_servers = delegation.old_members & ~delegation.members
  :: else ->
     delegation.step = ACTIVATING;
     delegation.awaited_servers = delegation.members
  fi
}

inline revert_delegation() {
  delegation.may_revert = false;
  delegation.epoch++;
  delegation.step = SEALING;
  delegation.members = delegation.old_members;
  seal_replica(delegation.epoch);
  delegation.base_index = MINE.commit_index;
  delegation.awaited_servers = delegation.old_members & ~BIT(self)
}

#define IS_COORDINATOR (self == delegation.head && SELF.sealed_epoch == delegation.epoch && \
                        delegation.step != IDLE && delegation.step != ACTIVATING)
#define HAS_GIVEN_UP (delegation.step == SEALING && SELF.active_epoch == delegation.epoch)
#define ACCEPTS_SEAL \
  ((SELF.sealed_epoch < delegation.epoch && MINE.prepared_epoch < delegation.epoch) || \
   (delegation.is_standby && SELF.sealed_epoch == delegation.epoch))
#define ACCEPTS_CHANGE_REQUEST \
  (CONTAINS(delegation.awaited_servers & ~delegation.restarted_servers, self) && \
   (delegation.step == SEALING -> ACCEPTS_SEAL : SELF.sealed_epoch == delegation.epoch) && \
   (delegation.step != PREPARING || MINE.prepared_epoch == delegation.epoch || \
    servers[delegation.source].sealed_epoch == delegation.epoch))

/* A crash keeps the commit index and the log at some point since the last sync. */
inline lose_unsynced_state() {
  do
  :: MINE.commit_index > SELF.durable_commit_index -> MINE.commit_index--
  :: MINE.last_index > SELF.durable_index && MINE.last_index > MINE.commit_index ->
     d_step { truncate_log(MINE, MINE.last_index - 1); skip }
  :: break
  od
}

inline restore_old_disk() {
  if
  :: d_step { copy_replica(MINE, SELF.old_replica); skip }
  :: skip
  fi;
  do
  :: MINE.commit_index > 0 && MINE.last_index == MINE.commit_index ->
     d_step { MINE.commit_index--; truncate_log(MINE, MINE.commit_index); skip }
  :: MINE.last_index > MINE.commit_index -> d_step { truncate_log(MINE, MINE.last_index - 1); skip }
  :: break
  od
}

proctype server(byte self) {
end:
  do
  :: d_step {
       IS_ACTIVE && IS_HEAD && MINE.last_index < MAX_INDEX ->
       MINE.last_index++;
       RECORD(MINE, MINE.last_index) = SELF.active_epoch
     }
  :: d_step { IS_ACTIVE && !IS_HEAD -> receive_record() }
  :: d_step { SELF.durable_index < MINE.last_index -> sync_store() }
  :: d_step { IS_ACTIVE && IS_TAIL -> commit_at_tail() }
  :: d_step { IS_ACTIVE && !IS_TAIL -> receive_commit(); skip }
  :: d_step { IS_ACTIVE -> backfill_index() }
  :: d_step {
       phase == SEALING && CONTAINS((active_members | proposed_members) & ~sealed_servers, self) ->
       handle_seal()
     }
  :: d_step {
       MAX_STANDBY_CHANGES > 0 && delegation.step == IDLE && phase == SEALING &&
       CONTAINS(proposed_members, self) && SERVES(self, active_epoch) ->
       start_standby_change()
     }
  :: d_step {
       phase == PREPARING && CONTAINS(proposed_members & ~prepared_servers, self) &&
       SELF.sealed_epoch == proposed_epoch &&
       (last_index == base_index || servers[source].sealed_epoch == proposed_epoch) ->
       handle_prepare()
     }
  :: d_step {
       rollback_epoch != 0 && phase == PREPARING && SELF.sealed_epoch == proposed_epoch &&
       CONTAINS(proposed_members & ~prepared_servers, self) ->
       begin_prepare(active_epoch, base_index);
       sync_store()
     }
  :: d_step {
       SELF.active_epoch == 0 && MINE.prepared_epoch == active_epoch &&
       SELF.sealed_epoch == active_epoch && SELF.first_prepared_epoch != 0 ->
       handle_activation()
     }
  :: d_step { ACCEPTS_CHANGE_REQUEST -> handle_change_request() }
  :: d_step {
       IS_COORDINATOR && delegation.awaited_servers == 0 && !HAS_GIVEN_UP -> start_next_step()
     }
  :: d_step {
       IS_COORDINATOR && delegation.may_revert && delegation.step != RECORDING ->
       revert_delegation()
     }
  :: atomic {
       restart_count < MAX_RESTARTS ->
       restart_count++;
       lose_unsynced_state();
       d_step { restart_process() }
     }
  :: atomic {
       disk_fault_count < MAX_DISK_FAULTS ->
       disk_fault_count++;
       if
       :: old_disk_count = old_disk_count + (MAX_DISK_FAULTS > 1); restore_old_disk()
       :: HAS_STAMPS -> stale_servers = stale_servers | BIT(self); restore_old_disk()
       :: d_step {
            delete_replica(self);
            SELF.dropped_from_epoch = 0;
            new_disks = new_disks | BIT(self);
            delegation.new_disks = (delegation.step == IDLE -> 0 : delegation.new_disks | BIT(self))
          }
       fi;
       d_step { restart_process() }
     }
  od
}

inline clear_proposal() {
  phase = IDLE;
  proposed_members = 0;
  sealed_servers = 0;
  witnesses = 0;
  has_unrestarted_witness = false;
  fresh_witnesses = 0;
  base_index = 0;
  last_index = 0;
  source = 0;
  prepared_servers = 0;
  is_decision_reported = false;
#if MAX_STANDBY_CHANGES > 0
  has_unrestarted_member = false;
  member_last_index = 0;
  member_source = 0;
#endif
  is_confirmed = false
}

inline commit_epoch(new_epoch, new_members, new_base, new_last) {
  FOR_SERVERS(j) {
    if
    :: CONTAINS(new_members, j) ->
       servers[j].dropped_from_epoch = 0;
       servers[j].retained_base_index = 0
    :: CONTAINS(active_members & ~new_members & ~new_disks, j) ->
       servers[j].dropped_from_epoch = active_epoch;
       servers[j].retained_base_index = new_base
    :: else
    fi
  }
  active_epoch = new_epoch;
  active_members = new_members;
  active_last_index = new_last
}

/* Starts if the head serves the last active epoch and no member has restarted since. */
inline delegate_proposal(reserves_epoch) {
  count = 0;
  FOR_SERVERS(i) {
    j = SERVER_COUNT - 1 - i;
    if
    :: CONTAINS(active_members, j) ->
       value = j;
       count = count + (servers[j].first_prepared_epoch == 0 ||
                        servers[j].first_prepared_epoch > active_epoch)
    :: else
    fi
  }
  if
  :: count == 0 && SERVES(value, active_epoch) ->
     start_delegation(value);
     delegation.may_revert = reserves_epoch && proposed_epoch < MAX_EPOCH;
     proposed_epoch = proposed_epoch + delegation.may_revert;
     clear_proposal()
  :: else
  fi
}

inline adopt_decision() {
  count = 0;
  FOR_SERVERS(j) { count = count + IS_DECISION_PENDING(j) }
  if
  :: count != 0 || is_decision_reported ->
     commit_epoch(delegation.epoch, delegation.members, delegation.base_index,
                  delegation.last_index);
     new_disks = (new_disks & ~active_members) | delegation.new_disks;
     clear_proposal()
  :: else
  fi
}

inline record_rollback() {
  rollback_epoch = proposed_epoch;
  rollback_previous_epoch = active_epoch;
  rollback_last_index = last_index;
  has_discarded_commit = (last_index < MAX_INDEX -> committed_records[last_index] != 0 : false);
  acknowledged_index = (acknowledged_index > last_index -> last_index : acknowledged_index);
  FOR_INDEXES(i) { committed_records[i - 1] = (i > last_index -> 0 : committed_records[i - 1]) }
  FOR_SERVERS(i) {
    servers[i].active_epoch = 0;
    servers[i].members = 0
  }
}

inline activate_proposal() {
  if
  :: is_confirmed -> record_rollback()
  :: else
  fi;
#ifndef MISTAKE_NO_LEASE_WAIT
  /* One witness suffices, because a reader needs a lease from every other member. */
  j = 0;
  do
  :: j < SERVER_COUNT - 1 && !CONTAINS(witnesses, j) -> j++
  :: else -> break
  od;
  FOR_SERVERS(i) {
    servers[j].lease_epochs[i] = (CONTAINS(sealed_servers, i) -> servers[j].lease_epochs[i] : 0)
  }
#endif
  commit_epoch(proposed_epoch, proposed_members, base_index, last_index);
  /* A member is recorded with the disk identity that it had when it was sealed. */
  FOR_SERVERS(j) {
    new_disks = (servers[j].replica.prepared_epoch == active_epoch -> new_disks & ~BIT(j) : new_disks)
  }
  clear_proposal()
}

/* I5: deletes the retained replicas once two members of the active epoch are full. */
inline delete_retained_replicas() {
  count = 0;
  FOR_SERVERS(j) {
    value = servers[j].active_epoch == active_epoch;
#ifndef MISTAKE_PARTIAL_MEMBER_COUNTS_AS_COPY
    FOR_INDEXES(i) {
      value = value && (i > servers[j].replica.commit_index || RECORD(servers[j].replica, i) != 0)
    }
#endif
    count = count + value
  }
  FOR_SERVERS(j) {
    if
    :: count >= 2 && servers[j].dropped_from_epoch != 0 &&
       (servers[j].sealed_epoch <= active_epoch ||
        (servers[j].sealed_epoch == delegation.epoch &&
         servers[j].replica.prepared_epoch <= active_epoch)) ->
       delete_replica(j);
       servers[j].dropped_from_epoch = 0;
       servers[j].retained_base_index = 0
    :: else
    fi
  }
  skip
}

#ifdef MISTAKE_ONE_MEMBER_EPOCH
#define IS_VALID_CHAIN(set) true
#else
#define IS_VALID_CHAIN(set) HAS_TWO(set)
#endif

#if defined(MISTAKE_NO_WITNESS_CHECK)
#define HAS_WITNESSES true
#elif defined(MISTAKE_LONE_RESTARTED_WITNESS)
#define HAS_WITNESSES (witnesses != 0)
#elif defined(MISTAKE_MISSING_MEMBER_IS_NOT_AWAITED)
#define HAS_WITNESSES (has_unrestarted_witness || HAS_TWO(witnesses))
#elif defined(MISTAKE_LAST_REMAINING_WITNESS_SUFFICES)
#define HAS_WITNESSES (has_unrestarted_witness || (witnesses != 0 && MISSING_MEMBERS == 0))
#elif defined(MISTAKE_FRESH_WITNESS_SUFFICES_ALONE)
#define HAS_WITNESSES (fresh_witnesses != 0)
#elif HAS_STAMPS && !defined(MISTAKE_STALE_WITNESSES_SUFFICE)
#define HAS_WITNESSES \
  (has_unrestarted_witness || (fresh_witnesses != 0 && (MISSING_MEMBERS == 0 || MAY_SKIP)))
#else
#define HAS_WITNESSES (has_unrestarted_witness || (HAS_TWO(witnesses) && MISSING_MEMBERS == 0))
#endif
#ifdef MISTAKE_SKIP_TRUSTS_STALE_WITNESS
#define MAY_SKIP (HAS_SKIPS && HAS_TWO(witnesses))
#else
#define MAY_SKIP (HAS_SKIPS && HAS_TWO(fresh_witnesses))
#endif
#define MISSING_MEMBERS (active_members & ~new_disks & ~sealed_servers)

/* A change without a confirmation lacks a committed record only if old disks hide it, and no
   member holds it. A standby runner may already have started the proposed epoch. */
inline start_prepare_phase() {
#if MAX_STANDBY_CHANGES > 0 && !defined(MISTAKE_LEADER_AND_STANDBY_RUNNER_CHOOSE_OTHER_LOGS)
  if
  :: has_unrestarted_member && member_last_index >= base_index ->
     last_index = member_last_index;
     source = member_source
  :: else
  fi;
#endif
  if
  :: last_index < MAX_INDEX && committed_records[last_index] != 0 &&
     committed_records[last_index] != proposed_epoch ->
     assert(old_disk_count >= (HAS_STAMPS -> 1 : 2) && disk_fault_count >= 2);
     FOR_SERVERS(j) {
       assert(!CONTAINS(active_members, j) ||
              (HAS_SKIPS && CONTAINS(MISSING_MEMBERS, j) && old_disk_count >= 2) ||
              servers[j].replica.records[last_index] != committed_records[last_index])
     }
     skip
  :: else -> phase = PREPARING
  fi
}

proctype config_service() {
end:
  do
  :: atomic {
       proposed_epoch < MAX_EPOCH ->
       clear_proposal();
       select(proposed_members : 1 .. ALL_SERVERS);
       proposed_members = (IS_VALID_CHAIN(proposed_members) -> proposed_members : active_members);
       proposed_epoch++;
       phase = SEALING;
       if
       :: d_step { MAX_DELEGATIONS > 0 && delegation.step == IDLE -> delegate_proposal(false) }
       :: d_step { MAX_DELEGATIONS > 0 && delegation.step == IDLE -> delegate_proposal(true) }
       :: skip
       fi
     }
  :: d_step { delegation.previous_epoch == active_epoch -> adopt_decision() }
  :: d_step {
       phase == SEALING && (proposed_members & ~sealed_servers) == 0 && HAS_WITNESSES &&
       !is_decision_reported ->
       start_prepare_phase()
     }
  :: d_step {
       MAX_ROLLBACKS > 0 && rollback_epoch == 0 && phase == SEALING &&
       (proposed_members & ~sealed_servers) == 0 && witnesses != 0 && !HAS_WITNESSES &&
       !is_decision_reported ->
       is_confirmed = true;
       phase = PREPARING
     }
  :: d_step { phase == PREPARING && prepared_servers == proposed_members -> activate_proposal() }
  :: d_step { delete_retained_replicas() }
  od
}

/* I1 and I5: an acknowledged write stays durable on two servers, less the disk faults. */
inline check_holders() {
  FOR_INDEXES(i) {
    count = disk_fault_count;
    FOR_SERVERS(j) {
      count = count + (servers[j].durable_index >= i &&
                       RECORD(servers[j].replica, i) == committed_records[i - 1])
    }
    assert(i > acknowledged_index || count >= 2)
  }
}

/* I2 and I3: a server that could answer a read is current and holds every acknowledged write. */
inline check_readers() {
  FOR_SERVERS(j) {
#ifdef MISTAKE_SEALED_MEMBER_READS
    is_readable = servers[j].active_epoch != 0;
#else
    is_readable = servers[j].active_epoch != 0 && SERVES(j, servers[j].active_epoch);
#endif
#ifndef MISTAKE_READ_SKIPS_COMMIT_WAIT
    is_readable = is_readable && servers[j].replica.commit_index == servers[j].replica.last_index;
#endif
    FOR_INDEXES(i) {
      is_readable = is_readable &&
                    (i > servers[j].replica.commit_index || RECORD(servers[j].replica, i) != 0)
    }
    FOR_SERVERS(i) {
      is_readable = is_readable && (i == j || !CONTAINS(servers[j].members, i) ||
                                    servers[i].lease_epochs[j] == servers[j].active_epoch)
    }
    value = servers[j].active_epoch == active_epoch ||
            (servers[j].active_epoch == delegation.epoch && delegation.previous_epoch == active_epoch);
    assert(!is_readable || (value && servers[j].replica.commit_index >= acknowledged_index));
    FOR_INDEXES(i) {
      assert(!is_readable || i > servers[j].replica.commit_index ||
             RECORD(servers[j].replica, i) == committed_records[i - 1])
    }
  }
}

/* I5: no replica is emptied unless a rollback has discarded a committed record. */
inline check_divergence() {
  FOR_SERVERS(j) { assert(has_discarded_commit || !IS_DIVERGENT(j)) }
}

proctype monitor() {
end:
  do
  :: d_step { check_holders(); check_readers(); check_divergence(); skip }
  od
}

init {
  byte self;
  atomic {
    FOR_SERVERS(self) {
      if
      :: CONTAINS(INITIAL_MEMBERS, self) ->
         d_step {
           MINE.prepared_epoch = 1;
           SELF.sealed_epoch = 1;
           SELF.first_prepared_epoch = 1;
           handle_activation()
         }
      :: else
      fi;
      run server(self)
    }
    run config_service();
    run monitor()
  }
}
