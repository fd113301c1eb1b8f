/*
 * One volume through one exclusion, beside the leader's own changes. See docs/exclusions.md.
 *
 * Abstractions:
 * - Those of chain.pml. The log has one index, every step is durable, and leases.pml checks reads.
 * - The members of an epoch are ordered by server index.
 * - A commit is one step. An election abandons the proposal. A server would repeat its report.
 * - The notice names the committed epoch, where the code compares a digest.
 * - With HAS_REVERSION 1, the runner may return to the old members at any time before it records.
 * - An old disk is a copy from before the exclusion, and its stamp reveals it.
 *
 * Each MISTAKE_* macro introduces one protocol error, which spec/check.py expects Spin to find.
 */

#define ALL_SERVERS ((1 << SERVER_COUNT) - 1)
#define BIT(server) (1 << (server))
#define CONTAINS(set, server) (((set) & BIT(server)) != 0)
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
#define LOWEST(set) ((set) & -(set))
#define FOR_SERVERS(server) for (server : 0 .. SERVER_COUNT - 1)

typedef Server {
  byte prepared_epoch;
  byte record;                /* The epoch that wrote it, or 0. A committed 0 is a gap. */
  bool is_committed;
  byte decided_epoch;

  /* Lost in a restart. */
  byte sealed_epoch;
  byte first_prepared_epoch;
  byte active_epoch;
  byte members;
  bool may_take_step;         /* It has the notice, and has not closed the exclusion. */
  byte base_epoch             /* The one that the exclusion may end. */
}
Server servers[SERVER_COUNT];
byte stale_servers;

/* Committed in the config service. */
byte active_epoch = 1;
byte active_members = INITIAL_MEMBERS;
bool has_freshness_limit;
byte exclusion_epoch;
byte excluded_servers;
byte temporary_server;        /* As a set. */
byte closed_servers;

/* The leader's memory. */
mtype = { IDLE, SEALING, PREPARING, RECORDING, ACTIVATING };
mtype phase = IDLE;
byte highest_epoch = 1;
byte proposed_epoch;
byte proposed_members;
byte awaited_servers;
byte sealed_servers;
bool is_limited;              /* The proposal counts every witness as restarted. */
bool has_running_witness;
byte fresh_witnesses;
bool is_log_committed;
byte log_record;
byte reported_servers;        /* Their restarted processes have reported no decision. */
bool is_excepted;             /* This leader's notice has listed the volume as unsettled. */
bool is_exclusion_lost;       /* Only with a mistake. */

/* The notice. */
bool is_notice_sent;
byte notice_epoch;            /* 0 for an unsettled volume. */
byte ignoring_servers;        /* They have received it, closed the exclusion or restarted. */
byte restarted_servers;       /* Since the exclusion. */

/* The change of the first survivor. */
mtype step = IDLE;
byte runner;
byte runner_epoch;
byte runner_base_epoch;
byte runner_members;
byte runner_old_members;
byte runner_successor;
byte runner_survivors;
byte runner_awaited_servers;
bool is_runner_log_committed;
byte runner_record;

/* History and bounds, which the protocol does not read. */
byte committed_record;
byte restart_count;

hidden byte i, count;

#define SELF servers[self]
#define SERVES(server, epoch) \
  (servers[server].active_epoch == (epoch) && servers[server].sealed_epoch == (epoch))
#define IS_ACTIVE (SELF.active_epoch != 0 && SERVES(self, SELF.active_epoch))
#define SURVIVORS(members) ((members) & ~excluded_servers)
#define SUCCESSOR(members) \
  (SURVIVORS(members) | (HAS_TWO(SURVIVORS(members)) -> 0 : temporary_server))
#define IS_AFFECTED(members) \
  (((members) & excluded_servers) != 0 && SURVIVORS(members) != 0 && HAS_TWO(SUCCESSOR(members)))
#define MAY_HAVE_SUCCESSOR \
  (active_epoch < exclusion_epoch && IS_AFFECTED(active_members) && !is_exclusion_lost)
#define IS_OPEN \
  (MAY_HAVE_SUCCESSOR && !has_freshness_limit && !is_excepted && \
   (SUCCESSOR(active_members) & closed_servers) == 0)
#define USABLE_RECORD(epoch) \
  (SELF.is_committed || SELF.prepared_epoch >= (epoch) -> SELF.record : 0)

/* No two servers may commit different records. */
inline commit_record() {
  if
  :: SELF.record != 0 ->
     assert(committed_record == 0 || committed_record == SELF.record);
     committed_record = SELF.record;
     SELF.is_committed = true
  :: else
  fi
}

inline prepare_replica(new_epoch, old_epoch, is_base_committed, source_record) {
  SELF.record = USABLE_RECORD(old_epoch);
  if
  :: is_base_committed -> commit_record(); SELF.is_committed = true
  :: else -> SELF.record = (SELF.record == 0 -> source_record : SELF.record)
  fi;
  SELF.prepared_epoch = new_epoch;
  SELF.first_prepared_epoch =
      (SELF.first_prepared_epoch == 0 -> new_epoch : SELF.first_prepared_epoch)
}

inline seal_replica(new_epoch) {
  SELF.sealed_epoch = new_epoch;
  SELF.active_epoch = 0;
  SELF.members = 0
}

inline activate_replica(new_members) {
  commit_record();
  assert(committed_record == 0 || SELF.is_committed || committed_record >= SELF.prepared_epoch);
  stale_servers = stale_servers & ~BIT(self);
  SELF.active_epoch = SELF.prepared_epoch;
  SELF.members = new_members
}

inline count_serving_members() {
  count = 0;
  FOR_SERVERS(i) {
    count = count | (CONTAINS(SELF.members, i) && SERVES(i, SELF.active_epoch) -> BIT(i) : 0)
  }
  skip
}

/* The record moves down the chain, and commits once every member serves the epoch and has it. */
inline replicate_record() {
  count_serving_members();
  if
  :: SELF.record == 0 && LOWEST(SELF.members) == BIT(self) -> SELF.record = SELF.active_epoch
  :: SELF.record == 0 && LOWEST(SELF.members) != BIT(self) ->
     i = self - 1;
     do
     :: !CONTAINS(SELF.members, i) -> i--
     :: else -> break
     od;
     SELF.record = (CONTAINS(count, i) -> servers[i].record : 0)
  :: SELF.record != 0 && (SELF.members >> (self + 1)) == 0 && count == SELF.members ->
     commit_record()
  :: else
  fi
}

inline clear_proposal() {
  phase = IDLE;
  proposed_epoch = 0;
  proposed_members = 0;
  awaited_servers = 0;
  sealed_servers = 0;
  is_limited = false;
  has_running_witness = false;
  fresh_witnesses = 0;
  is_log_committed = false;
  log_record = 0
}

inline commit_epoch(new_epoch, new_members) {
  active_epoch = new_epoch;
  active_members = new_members;
  has_freshness_limit = false;
  reported_servers = 0;
  clear_proposal()
}

#define REVERSION_EPOCH (exclusion_epoch + 1)
#define IS_REVERTING (runner_epoch == REVERSION_EPOCH)
#define HAS_DECISION (SELF.decided_epoch != 0 && runner_base_epoch == active_epoch)
#ifdef MISTAKE_DECISION_IS_ADOPTED_AFTER_CLOSURE
#define IS_ADOPTABLE HAS_DECISION
#else
#define IS_ADOPTABLE (HAS_DECISION && (IS_OPEN || SELF.decided_epoch == REVERSION_EPOCH))
#endif

inline adopt_decision() {
  if
  :: SELF.decided_epoch == REVERSION_EPOCH -> commit_epoch(REVERSION_EPOCH, runner_old_members)
  :: else -> commit_epoch(exclusion_epoch, runner_successor)
  fi
}

inline handle_seal() {
  seal_replica(proposed_epoch);
  awaited_servers = awaited_servers & ~BIT(self);
  sealed_servers = sealed_servers | BIT(self);
  if
  :: CONTAINS(active_members, self) && SELF.prepared_epoch >= active_epoch ->
     has_running_witness = has_running_witness ||
         (!is_limited && SELF.first_prepared_epoch != 0 &&
          SELF.first_prepared_epoch <= active_epoch);
     fresh_witnesses = fresh_witnesses | (BIT(self) & ~stale_servers)
  :: else
  fi;
  is_log_committed = is_log_committed || SELF.is_committed;
  log_record = (log_record == 0 -> USABLE_RECORD(active_epoch) : log_record);
  if
  :: IS_ADOPTABLE -> adopt_decision()
  :: else
  fi
}

inline start_step(next_step) {
  step = next_step;
  runner_awaited_servers = runner_members
}

#define ACCEPTS_SEAL \
  (CONTAINS(runner_survivors, self) \
       -> SELF.base_epoch == runner_base_epoch && SERVES(self, runner_base_epoch) \
        : SELF.prepared_epoch == 0)

/* A request may arrive after the runner has failed. */
inline handle_change_request() {
  if
  :: step == SEALING ->
     seal_replica(runner_epoch);
     is_runner_log_committed = is_runner_log_committed || SELF.is_committed;
     runner_record = (runner_record == 0 -> USABLE_RECORD(runner_base_epoch) : runner_record)
  :: step == PREPARING ->
     prepare_replica(runner_epoch, runner_base_epoch, is_runner_log_committed, runner_record)
  :: step == RECORDING -> SELF.decided_epoch = runner_epoch
  :: step == ACTIVATING ->
     SELF.decided_epoch = runner_epoch;
     if
     :: SELF.active_epoch == 0 -> activate_replica(runner_members)
     :: else
     fi
  fi;
  runner_awaited_servers = runner_awaited_servers & ~BIT(self);
  if
  :: runner_awaited_servers == 0 &&
     (IS_REVERTING -> servers[runner].sealed_epoch == runner_epoch
                    : servers[runner].may_take_step) ->
     if
     :: step == SEALING -> start_step(PREPARING)
#ifdef MISTAKE_ACTIVATION_PRECEDES_RECORDING
     :: step == PREPARING -> start_step(ACTIVATING)
#else
     :: step == PREPARING && !IS_REVERTING -> start_step(RECORDING)
     :: step == PREPARING && IS_REVERTING -> start_step(ACTIVATING)
#endif
     :: step == RECORDING -> start_step(ACTIVATING)
     :: else
     fi
  :: else
  fi
}

/* The server takes no further step. The leader commits its decision first, and then its closure. */
inline close_exclusion() {
#ifndef MISTAKE_CLOSED_SERVER_CONTINUES
  SELF.may_take_step = false;
  SELF.base_epoch = 0;
  ignoring_servers = ignoring_servers | BIT(self);
#endif
  if
#ifndef MISTAKE_CLOSURE_PRECEDES_ADOPTION
  :: IS_ADOPTABLE -> adopt_decision()
#endif
#ifndef MISTAKE_RESTARTED_SERVER_CLOSES
  :: !IS_ADOPTABLE && CONTAINS(restarted_servers, self) ->
     reported_servers = reported_servers | BIT(self)
#endif
  :: else -> closed_servers = closed_servers | BIT(self)
  fi
}

inline restart_process() {
  restart_count++;
  SELF.sealed_epoch = 0;
  SELF.first_prepared_epoch = 0;
  SELF.active_epoch = 0;
  SELF.members = 0;
  SELF.may_take_step = false;
  SELF.base_epoch = 0;
  reported_servers = reported_servers & ~BIT(self);
  restarted_servers = restarted_servers | (exclusion_epoch == 0 -> 0 : BIT(self));
  ignoring_servers = ignoring_servers | restarted_servers;
  if
  :: CONTAINS(proposed_members, self) -> clear_proposal()
  :: else
  fi
}

inline restore_old_disk() {
  restart_process();
  stale_servers = BIT(self);
  SELF.prepared_epoch = CONTAINS(INITIAL_MEMBERS, self);
  SELF.record = 0;
  SELF.is_committed = false;
  SELF.decided_epoch = 0
}

#ifdef MISTAKE_REVERSION_FOLLOWS_RECORDING
#define MAY_REVERT (step == PREPARING || step == RECORDING)
#else
#define MAY_REVERT (step == PREPARING)
#endif

proctype server(byte self) {
end:
  do
  :: d_step { IS_ACTIVE && !SELF.is_committed -> replicate_record() }
  :: d_step {
       phase == SEALING && CONTAINS((active_members | proposed_members) & ~sealed_servers, self) &&
       proposed_epoch > SELF.sealed_epoch && proposed_epoch > SELF.prepared_epoch ->
       handle_seal()
     }
  :: d_step {
       phase == PREPARING && CONTAINS(awaited_servers, self) &&
       SELF.sealed_epoch == proposed_epoch ->
       prepare_replica(proposed_epoch, active_epoch, is_log_committed, log_record);
       awaited_servers = awaited_servers & ~BIT(self)
     }
  :: d_step {
       SELF.active_epoch == 0 && SELF.sealed_epoch == active_epoch &&
       SELF.prepared_epoch == active_epoch && CONTAINS(active_members, self) ->
       SELF.decided_epoch = 0;
       activate_replica(active_members)
     }
  :: d_step {
       is_notice_sent && !CONTAINS(excluded_servers | ignoring_servers, self) ->
       ignoring_servers = ignoring_servers | BIT(self);
       SELF.may_take_step = true;
#ifdef MISTAKE_RESTARTED_SURVIVOR_RUNS
       if
       :: SELF.sealed_epoch == 0 && SELF.prepared_epoch == active_epoch ->
          SELF.sealed_epoch = active_epoch;
          SELF.active_epoch = active_epoch;
          SELF.members = active_members
       :: else
       fi;
#endif
#ifdef MISTAKE_OUTDATED_EPOCH_IS_ENDED
       SELF.base_epoch = (notice_epoch != 0 -> SELF.active_epoch : 0)
#else
       SELF.base_epoch = (SELF.active_epoch == notice_epoch -> notice_epoch : 0)
#endif
     }
  :: d_step {
       step == IDLE && SELF.base_epoch != 0 && SERVES(self, SELF.base_epoch) &&
       IS_AFFECTED(SELF.members) && LOWEST(SURVIVORS(SELF.members)) == BIT(self) ->
       runner = self;
       runner_epoch = exclusion_epoch;
       runner_base_epoch = SELF.base_epoch;
       runner_old_members = SELF.members;
       runner_successor = SUCCESSOR(SELF.members);
       runner_survivors = SURVIVORS(SELF.members);
       runner_members = SUCCESSOR(SELF.members);
       start_step(SEALING)
     }
  :: d_step {
       CONTAINS(runner_awaited_servers, self) && SELF.may_take_step && !IS_REVERTING &&
       (step == SEALING -> SELF.sealed_epoch < exclusion_epoch && ACCEPTS_SEAL
                         : SELF.sealed_epoch == exclusion_epoch) ->
       handle_change_request()
     }
  :: d_step {
       HAS_REVERSION && self == runner && !IS_REVERTING && MAY_REVERT && SELF.may_take_step &&
       SELF.sealed_epoch == exclusion_epoch ->
       runner_epoch = REVERSION_EPOCH;
       runner_members = runner_old_members;
       start_step(SEALING)
     }
  :: d_step { /* The requests name the processes that have answered the runner's probe. */
       IS_REVERTING && CONTAINS(runner_awaited_servers, self) && SELF.first_prepared_epoch != 0 &&
       SELF.first_prepared_epoch <= runner_base_epoch &&
       (step == SEALING -> SELF.sealed_epoch < runner_epoch : SELF.sealed_epoch == runner_epoch) ->
       handle_change_request()
     }
  :: d_step { IS_ADOPTABLE -> adopt_decision() }
  :: d_step {
       exclusion_epoch != 0 && !CONTAINS(excluded_servers | closed_servers, self) ->
       close_exclusion()
     }
  :: d_step { restart_count < MAX_RESTARTS -> restart_process() }
  :: d_step {
       restart_count < MAX_RESTARTS && HAS_OLD_DISK && stale_servers == 0 && active_epoch == 1 ->
       restore_old_disk()
     }
  od
}

/* While the successor is open, the leader waits for the reports of all of its members. */
#ifdef MISTAKE_OMITTED_MEMBER_IS_WITNESS
#define MAY_PROPOSE true
#elif defined(MISTAKE_RESTARTED_SERVER_SUFFICES_ALONE)
#define MAY_PROPOSE (!IS_OPEN || (SUCCESSOR(active_members) & reported_servers) != 0)
#else
/* With skips, every server that has not reported counts as skipped, and one fresh disk suffices. */
#define MAY_PROPOSE \
  (!IS_OPEN || (SUCCESSOR(active_members) & ~reported_servers) == 0 || \
   (HAS_SKIPS && (SUCCESSOR(active_members) & reported_servers & ~stale_servers) != 0))
#endif

proctype config_service() {
  byte set;
end:
  do
  :: atomic {
       highest_epoch < MAX_EPOCH - (exclusion_epoch == 0) * (1 + HAS_REVERSION) && MAY_PROPOSE ->
       select(set : 3 .. ALL_SERVERS);
       d_step {
         clear_proposal();
         highest_epoch++;
         proposed_epoch = highest_epoch;
         proposed_members = (HAS_TWO(set) -> set : active_members);
         awaited_servers = proposed_members;
#ifndef MISTAKE_OMITTED_MEMBER_IS_WITNESS
         is_limited = IS_OPEN || has_freshness_limit;
#endif
         phase = SEALING;
         set = 0
       }
     }
  :: d_step {
       phase == SEALING && awaited_servers == 0 &&
       (has_running_witness || (fresh_witnesses != 0 && (active_members & ~sealed_servers) == 0) ||
        (HAS_SKIPS && HAS_TWO(fresh_witnesses))) ->
       has_freshness_limit = is_limited;
       awaited_servers = proposed_members;
       phase = PREPARING
     }
  :: d_step {
       phase == PREPARING && awaited_servers == 0 -> commit_epoch(proposed_epoch, proposed_members)
     }
  :: d_step { phase != IDLE -> clear_proposal() }
  :: d_step { is_excepted -> clear_proposal(); is_excepted = false }
  :: atomic {
       exclusion_epoch == 0 && highest_epoch <= MAX_EPOCH_BEFORE_EXCLUSION ->
       select(set : 1 .. ALL_SERVERS - 1);
       d_step {
         highest_epoch++;
         exclusion_epoch = highest_epoch;
         highest_epoch = highest_epoch + HAS_REVERSION;
         excluded_servers = set;
         temporary_server = LOWEST(ALL_SERVERS & ~set & ~active_members);
         set = 0
       }
     }
  :: d_step {
       exclusion_epoch != 0 && !is_notice_sent ->
       is_notice_sent = true;
#ifdef MISTAKE_RUNNING_PROPOSAL_IS_IGNORED
       notice_epoch = active_epoch
#else
       notice_epoch = (phase == IDLE && !has_freshness_limit -> active_epoch : 0);
       is_excepted = notice_epoch == 0
#endif
     }
#ifdef MISTAKE_NOTICE_PRECEDES_COMMIT
  :: d_step { is_notice_sent && closed_servers == 0 -> clear_proposal(); is_exclusion_lost = true }
#endif
#ifdef MISTAKE_READMISSION_ENDS_EXCLUSION
  :: d_step { exclusion_epoch != 0 -> excluded_servers = 0 }
#endif
  od
}

/* An epoch that all of its members serve is the committed one, or its open successor. */
proctype monitor() {
  byte self;
end:
  do
  :: d_step {
       FOR_SERVERS(self) {
         count_serving_members();
         assert(!IS_ACTIVE || count != SELF.members || SELF.active_epoch == active_epoch ||
                (SELF.active_epoch == runner_epoch && runner_base_epoch == active_epoch))
       }
       self = 0
     }
  od
}

init {
  byte self;
  atomic {
    FOR_SERVERS(self) {
      if
      :: CONTAINS(INITIAL_MEMBERS, self) ->
         SELF.prepared_epoch = 1;
         SELF.sealed_epoch = 1;
         SELF.first_prepared_epoch = 1;
         SELF.active_epoch = 1;
         SELF.members = INITIAL_MEMBERS
      :: else
      fi;
      run server(self)
    }
    run config_service();
    run monitor()
  }
}
