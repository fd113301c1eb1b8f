/*
 * An unforced deletion of one volume, and a client that may start at any time.
 *
 * Abstractions:
 * - The chain has two members. A client is admitted by a record that passes both of them, and the
 *   head learns of its commit last.
 * - A seal and its report are one step. The leader may never hear a member or the gateway.
 * - A chain change is one step, and commits the records that the tail has.
 * - A deposed leader commits nothing.
 * - A member of version 0.3.0 does not report a further reader on a gateway that it lists.
 * - A closed member's reads of snapshots change no state, and are left out.
 *
 * Each MISTAKE_* macro introduces one protocol error, which spec/check.py expects Spin to find.
 */

#define HEAD 0
#define TAIL 1

bool is_sealed[2];
bool has_record[2];  /* Of the client. */
bool has_committed[2];
bool is_connected;   /* To its gateway. */
bool is_admitted;
bool is_deleted;     /* Or hidden, if it has clones. */

/* On the members. */
bool may_omit_reader; /* The zone is below format 4, and the members list the gateway. */
bool is_hidden;
bool has_standby_change;
bool is_standby_hidden;

/* In the leader's memory. */
bool is_closed;    /* A member has reported a seal, and no change has followed. */
bool is_unused;    /* A report has shown no client. */
bool has_early_gateway_report; /* It has shown no client, and preceded the closure. */
bool is_decided;   /* The deletion is being committed. */
byte change_count;
byte election_count;

active proctype run_client() {
  is_connected = true;
end_head:
  d_step { !is_sealed[HEAD] && !is_hidden -> has_record[HEAD] = true }
end_tail:
  d_step {
    !is_sealed[TAIL] && !is_hidden ->
    has_record[TAIL] = true; has_committed[TAIL] = true; is_admitted = true
  }
end_commit:
  d_step { !is_sealed[HEAD] -> has_committed[HEAD] = true }
}

inline seal_member(member) {
#ifndef MISTAKE_STATUS_REPLACES_SEAL
  is_sealed[member] = true;
#endif
  has_standby_change = false;
  is_closed = true;
#if defined(MISTAKE_UNCOMMITTED_RECORD_IS_IGNORED)
  is_unused = !may_omit_reader && !has_committed[member]
#elif defined(MISTAKE_GATEWAY_REPORT_PRECEDES_SEAL)
  is_unused = (may_omit_reader -> has_early_gateway_report : !has_record[member])
#else
  is_unused = !may_omit_reader && !has_record[member]
#endif
}

active proctype run_leader() {
  if
  :: may_omit_reader = true
  :: skip
  fi;
end:
  do
  :: d_step { !is_connected && !is_closed -> has_early_gateway_report = true }
  :: d_step { !is_decided -> seal_member(HEAD) }
  :: d_step { !is_decided -> seal_member(TAIL) }
#ifdef MISTAKE_GATEWAY_REPORT_SUFFICES
  :: d_step { !is_decided && !is_connected -> is_unused = true }
#else
  :: d_step { !is_decided && !is_connected && is_closed -> is_unused = true }
#endif
  :: d_step { is_unused -> is_decided = true }
  :: d_step { is_decided -> is_deleted = true }
  :: d_step { /* A chain change, which needs no memory of the closure. */
    !is_decided && change_count < MAX_CHANGES ->
    change_count++;
    has_standby_change = false;
    is_sealed[HEAD] = false;
    is_sealed[TAIL] = false;
#ifndef MISTAKE_CLOSURE_OUTLASTS_CHANGE
    is_closed = false;
    is_unused = false
#endif
  }
  :: d_step { /* The seals of a change that the members can finish. */
#ifdef MISTAKE_STANDBY_CHANGE_PRECEDES_COMMIT
    change_count < MAX_CHANGES ->
#else
    (!is_decided || is_deleted) && change_count < MAX_CHANGES ->
#endif
    change_count++;
    has_standby_change = true;
#ifndef MISTAKE_STANDBY_CHANGE_KEEPS_OLD_SPEC
    is_standby_hidden = is_deleted;
#endif
    is_closed = false;
    is_unused = false
  }
  :: d_step {
    !is_deleted && election_count < MAX_ELECTIONS ->
    election_count++;
    is_closed = false;
    is_unused = false;
    is_decided = false
  }
  od
}

active proctype run_members() {
end:
  do
  :: d_step {
#ifdef MISTAKE_CLOSURE_TIMES_OUT
    true ->
#else
    has_standby_change ->
#endif
    has_standby_change = false;
    is_hidden = is_standby_hidden;
    is_sealed[HEAD] = false;
    is_sealed[TAIL] = false
  }
  od
}

active proctype run_monitor() {
end:
  atomic { is_deleted && is_admitted -> assert(false) }
}
