/*
 * The order and the fences of sessions when an operator returns the chain to an older disk.
 *
 * It complements attachment.pml and session_order.pml. Abstractions:
 * - Each client has its own gateway, and its session is opened when it connects.
 * - A gateway reports to the leader arbitrarily late. The members never report a fence.
 * - The image is taken at any time, and may be restored repeatedly.
 *
 * Each MISTAKE_* macro introduces one protocol error, which spec/check.py expects Spin to find.
 */

#define CLIENT_COUNT 3
#define ALL_GATEWAYS ((1 << CLIENT_COUNT) - 1)
#define VERSION_STEP 20
#define FOR_CLIENTS(client) for (client : 0 .. CLIENT_COUNT - 1)

typedef Table {
  byte version;
  byte writer_generation;
  byte generations[CLIENT_COUNT] /* 0 without a session. */
};

typedef Client {
  byte generation;
  byte written_generation;
  /* Known only to the monitor. */
  byte connect_time;
  bool is_superseded /* A client that connected later has written. */
};

Table table, image;
Client clients[CLIENT_COUNT];
byte time, rollback_count;
byte rollback_version, fence_generation, awaited_gateways; /* At the leader. */
hidden byte other;

inline copy_table(destination, source) {
  FOR_CLIENTS(other) { destination.generations[other] = source.generations[other] }
  destination.version = source.version;
  destination.writer_generation = source.writer_generation
}

inline raise_value(value, minimum) { value = (value < minimum -> minimum : value) }

inline restore_fence() {
  raise_value(table.writer_generation, fence_generation);
  raise_value(table.version, fence_generation)
}

inline open_session(client) {
  if
  :: clients[client].generation == 0 || clients[client].generation > table.version ->
    clients[client].generation = table.version + 1
  :: else
  fi;
  table.version++;
  table.generations[client] = clients[client].generation
}

#ifdef MISTAKE_MISSING_GATEWAY_IS_NOT_AWAITED
#define MUST_WAIT(client) false
#else
#define MUST_WAIT(client) (awaited_gateways != 0 && table.generations[client] < rollback_version)
#endif

active [CLIENT_COUNT] proctype run_client() {
  byte self = _pid;
  d_step { time++; clients[self].connect_time = time; open_session(self) }
end:
  do
  :: d_step { table.generations[self] == 0 -> open_session(self) }
  :: d_step {
    table.generations[self] != 0 && table.generations[self] < table.writer_generation ->
    assert(clients[self].is_superseded)
  }
  :: d_step {
    table.generations[self] != 0 && table.generations[self] >= table.writer_generation &&
        !MUST_WAIT(self) ->
    assert(!clients[self].is_superseded);
    FOR_CLIENTS(other) {
      clients[other].is_superseded = clients[other].is_superseded ||
          (clients[other].connect_time != 0 &&
           clients[other].connect_time < clients[self].connect_time)
    }
    table.writer_generation = table.generations[self];
    clients[self].written_generation = table.generations[self]
  }
  :: d_step { /* The gateway's report. */
    (awaited_gateways & (1 << self)) != 0 ->
    awaited_gateways = awaited_gateways & ~(1 << self);
    raise_value(fence_generation, clients[self].written_generation);
    restore_fence()
  }
  od
}

active proctype run_operator() {
end:
  do
  :: d_step { rollback_count < MAX_ROLLBACKS -> copy_table(image, table) }
  :: d_step {
    rollback_count < MAX_ROLLBACKS ->
    rollback_count++;
    copy_table(table, image);
    restore_fence();
    rollback_version = rollback_version + VERSION_STEP;
#ifndef MISTAKE_ROLLBACK_REUSES_GENERATIONS
    table.version = rollback_version + 1;
#endif
    awaited_gateways = ALL_GATEWAYS
  }
  od
}
