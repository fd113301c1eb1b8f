/*
 * The order of sessions that reach the chain long after their clients have connected.
 *
 * It complements attachment.pml, which has the restarts and evictions. Abstractions:
 * - Clients 0 and 1 are anonymous with one identity on one gateway, and client 2 has another.
 * - A client may be dead: its gateway may still open its session and send a held write.
 * - A head compares the times of its own epoch exactly, and knows none of an earlier one.
 *
 * Each MISTAKE_* macro introduces one protocol error, which spec/check.py expects Spin to find.
 */

#define CLIENT_COUNT 3
#define NO_CLIENT CLIENT_COUNT
#define GATEWAY(client) ((client) / 2)
#define FOR_CLIENTS(client) for (client : 0 .. CLIENT_COUNT - 1)

typedef Client {
  byte connect_time; /* 0 before it connects. */
  byte known_version;
  byte generation;
  bool was_opened;
  bool is_closed;
  bool has_origin; /* The head knows connect_time. */
  bool has_sent_write;
  bool inherits_fence; /* It may be the other client of its identity. */
  /* Known only to the monitor. */
  bool is_superseded; /* A client that connected later has written. */
};

Client clients[CLIENT_COUNT];
byte time, epoch_start_time, epoch = 1;
byte version, writer_generation, writer = NO_CLIENT;
hidden byte other, old_generation, last_generation;

#define HAS_SESSION(client) (clients[client].was_opened && !clients[client].is_closed)
#define IS_FENCED(client) \
  (clients[client].generation == 0 || clients[client].generation < writer_generation)
#define IS_NEWER(candidate, client) \
  (GATEWAY(candidate) != GATEWAY(client) && \
   clients[candidate].generation > clients[client].known_version && \
   (clients[candidate].has_origin -> clients[candidate].connect_time : epoch_start_time) > \
       clients[client].connect_time)
#define HAS_UNKNOWN_ORDER(candidate, client) \
  (HAS_SESSION(candidate) && !IS_FENCED(candidate) && !clients[candidate].has_origin && \
   IS_NEWER(candidate, client))
#define HAS_UNOPENED_PREDECESSOR(client) \
  (client < 2 && clients[1 - client].connect_time != 0 && !clients[1 - client].was_opened && \
   clients[1 - client].connect_time < clients[client].connect_time)

inline connect_client(client, reported_version) {
  time++;
  clients[client].connect_time = time;
  clients[client].known_version = reported_version;
  clients[client].inherits_fence =
#ifdef MISTAKE_READER_PASSES_ON_ITS_FENCE
      client < 2 && clients[1 - client].connect_time != 0 && !clients[1 - client].is_closed
#else
      client < 2 && clients[1 - client].has_sent_write && !clients[1 - client].is_closed
#endif
}

inline raise_newer_sessions(client) {
  last_generation = version;
  for (old_generation : writer_generation + 1 .. last_generation) {
    FOR_CLIENTS(other) {
      if
      :: HAS_SESSION(other) && clients[other].generation == old_generation &&
             IS_NEWER(other, client) -> version++; clients[other].generation = version
      :: else
      fi
    }
  }
}

inline open_session(client) {
  version++;
  clients[client].was_opened = true;
  if
  :: client < 2 && clients[1 - client].generation > clients[client].known_version ->
    clients[client].known_version = clients[1 - client].generation
  :: else
  fi;
  if
#ifndef MISTAKE_LATE_SESSION_IS_NEWEST
  :: writer != NO_CLIENT && IS_NEWER(writer, client)
#endif
#ifndef MISTAKE_UNKNOWN_ORDER_IS_GUESSED
  :: HAS_UNKNOWN_ORDER(0, client) || HAS_UNKNOWN_ORDER(1, client) || HAS_UNKNOWN_ORDER(2, client)
#endif
  :: clients[client].inherits_fence && IS_FENCED(1 - client)
  :: else ->
    clients[client].generation = version;
    clients[client].has_origin = true;
#ifndef MISTAKE_LATE_SESSION_PASSES_A_READER
    raise_newer_sessions(client)
#endif
  fi;
  skip
}

active [CLIENT_COUNT] proctype run_client() {
  byte self = _pid;
  if
  :: d_step { connect_client(self, version) }
  :: d_step { connect_client(self, 0) } /* Its gateway is cut off from the config service. */
  fi;
end:
  do
  :: d_step {
#ifndef MISTAKE_GATEWAY_OPENS_IN_ANY_ORDER
    !HAS_UNOPENED_PREDECESSOR(self) &&
#endif
    !clients[self].was_opened -> open_session(self)
  }
  :: d_step {
    HAS_SESSION(self) && !IS_FENCED(self) ->
    assert(!clients[self].is_superseded);
    writer = self;
    writer_generation = clients[self].generation;
    FOR_CLIENTS(other) {
      clients[other].is_superseded = clients[other].is_superseded ||
          (clients[other].connect_time != 0 &&
           clients[other].connect_time < clients[self].connect_time)
    }
    clients[self].has_sent_write = true
  }
  :: d_step {
    HAS_SESSION(self) && IS_FENCED(self) ->
    assert(clients[self].is_superseded || epoch > 1 ||
           (self < 2 && clients[1 - self].has_sent_write));
    clients[self].has_sent_write = true
  }
  :: d_step { HAS_SESSION(self) -> clients[self].is_closed = true; version++ }
  od
}

active proctype change_chain() {
end:
  do
  :: d_step {
    epoch < MAX_EPOCH ->
    FOR_CLIENTS(other) { clients[other].has_origin = false }
    epoch++;
    time++;
    epoch_start_time = time
  }
  od
}
