/*
 * The clients of one volume name: their sessions, their gateways' records, and the name's reuse.
 *
 * Abstractions:
 * - The chain is one linearizable object, which chain.pml justifies. A step that it takes for a
 *   gateway may be arbitrarily late, unless the gateway restarts first.
 * - Clients 0 and 1 share a gateway, and client 2 has another. All use the plain name.
 * - The name belongs to OLD_VOLUME and later to NEW_VOLUME. Only the first has a session table.
 * - The table holds two sessions, so three clients cause evictions.
 * - Clients connect in the order in which their sessions are opened; see session_order.pml.
 * - A client that disconnects cleanly and connects again is a new client.
 *
 * Each MISTAKE_* macro introduces one protocol error, which spec/check.py expects Spin to find.
 */

#define CLIENT_COUNT 3
#define TABLE_SIZE 2
#define OLD_VOLUME 1
#define NEW_VOLUME 2
#define GATEWAY(client) ((client) / 2)
#define FOR_CLIENTS(client) for (client : 0 .. CLIENT_COUNT - 1)
#ifdef MISTAKE_SESSION_PER_GATEWAY
#define SESSION(client) sessions[GATEWAY(client) * 2]
#else
#define SESSION(client) sessions[client]
#endif

typedef Client {
  /* In the gateway's memory. */
  byte volume; /* 0 without a connection. */
  byte generation;
  bool has_token;
  /* In the gateway's file. */
  byte saved_volume;
  byte saved_generation;
  /* Known only to the monitor. */
  byte expected_volume; /* The one that it has used, or that had the name when it first connected. */
  bool has_written;
  bool is_superseded; /* Another client has written since it did. */
};

Client clients[CLIENT_COUNT];
byte sessions[CLIENT_COUNT]; /* The generation, or 0 if the table has no session of the client. */
byte version;
byte writer_generation;
byte named_volume = OLD_VOLUME; /* 0 between the deletion and the creation. */
bool is_old_chain_working = true;
byte restart_count;
hidden byte other, chosen, session_count;

#ifdef MISTAKE_READ_BEFORE_RECORD_IS_SAVED
#define MAY_READ(client) (clients[client].volume != 0)
#else
#define MAY_READ(client) \
  (clients[client].volume != 0 && clients[client].saved_volume == clients[client].volume)
#endif
#define USES_OLD_CHAIN(client) \
  (MAY_READ(client) && clients[client].volume == OLD_VOLUME && is_old_chain_working)

inline evict_session() {
  session_count = 0;
  chosen = CLIENT_COUNT;
  FOR_CLIENTS(other) {
    session_count = session_count + (sessions[other] != 0);
    if
    :: sessions[other] != 0 && sessions[other] != writer_generation &&
           (chosen == CLIENT_COUNT || sessions[other] < sessions[chosen]) -> chosen = other
    :: else
    fi
  }
  if
  :: session_count == TABLE_SIZE -> sessions[chosen] = 0; clients[chosen].has_token = false
  :: else
  fi
}

inline open_session(client) {
  version++;
  if
  :: SESSION(client) == 0 ->
    evict_session();
#ifdef MISTAKE_EVICTED_CLIENT_IS_NEW
    SESSION(client) = version
#else
    SESSION(client) = (clients[client].generation != 0 -> clients[client].generation : version)
#endif
  :: else
  fi;
  clients[client].generation = SESSION(client);
  clients[client].has_token = true
}

inline apply_write(client) {
  assert(!clients[client].is_superseded);
  writer_generation = SESSION(client);
  FOR_CLIENTS(other) {
    clients[other].is_superseded = other != client && clients[other].has_written
  }
  clients[client].has_written = true
}

inline connect_client(client, found_volume) {
  clients[client].volume = found_volume;
  if
  :: clients[client].expected_volume == 0 && named_volume == NEW_VOLUME ->
    clients[client].expected_volume = NEW_VOLUME
  :: else
  fi
}

active [CLIENT_COUNT] proctype run_client() {
  byte self = _pid;
end:
  do
#ifndef MISTAKE_RECONNECT_BY_NAME
  :: d_step { /* The record decides. */
    clients[self].volume == 0 && clients[self].saved_volume != 0 ->
    clients[self].volume = clients[self].saved_volume
  }
#define IS_UNKNOWN (clients[self].volume == 0 && clients[self].saved_volume == 0)
#else
#define IS_UNKNOWN (clients[self].volume == 0)
#endif
  :: d_step { /* The config leader answers. */
    IS_UNKNOWN && named_volume != 0 -> connect_client(self, named_volume)
  }
  :: d_step { /* The cache or a follower answers, and the chain confirms that. */
#ifdef MISTAKE_CACHED_NAME_IS_NOT_CONFIRMED
    IS_UNKNOWN ->
#else
    IS_UNKNOWN && is_old_chain_working ->
#endif
    connect_client(self, OLD_VOLUME);
    assert(named_volume != NEW_VOLUME)
  }
  :: d_step { /* The record becomes durable. */
    clients[self].volume != 0 ->
    clients[self].saved_volume = clients[self].volume;
    clients[self].saved_generation = clients[self].generation
  }
  :: d_step { /* A read. */
    USES_OLD_CHAIN(self) || (MAY_READ(self) && clients[self].volume == NEW_VOLUME) ->
    assert(clients[self].expected_volume == 0 ||
           clients[self].expected_volume == clients[self].volume);
    clients[self].expected_volume = clients[self].volume
  }
  :: d_step {
    USES_OLD_CHAIN(self) && !clients[self].has_token && version < MAX_VERSION -> open_session(self)
  }
  :: d_step {
    USES_OLD_CHAIN(self) && clients[self].has_token &&
#ifndef MISTAKE_WRITE_BEFORE_GENERATION_IS_SAVED
        clients[self].saved_generation == clients[self].generation &&
#endif
        SESSION(self) != 0 && SESSION(self) >= writer_generation ->
    apply_write(self)
  }
  :: d_step { /* A clean disconnect. */
    clients[self].has_token ->
    SESSION(self) = 0;
    clients[self].volume = 0;
    clients[self].generation = 0;
    clients[self].has_token = false;
    clients[self].saved_volume = 0;
    clients[self].saved_generation = 0;
    clients[self].expected_volume = 0;
    clients[self].has_written = false;
    clients[self].is_superseded = false
  }
  od
}

inline restart_gateway(gateway) {
  FOR_CLIENTS(other) {
    if
    :: GATEWAY(other) == gateway ->
      clients[other].volume = 0;
      clients[other].has_token = false;
      clients[other].generation = clients[other].saved_generation
    :: else
    fi
  }
  restart_count++
}

/* `volume attach` fences every session but the gateway's newest. */
inline attach_volume(gateway) {
  version++;
  writer_generation = version;
  chosen = CLIENT_COUNT;
  FOR_CLIENTS(other) {
    clients[other].is_superseded = clients[other].has_written;
    if
    :: GATEWAY(other) == gateway && sessions[other] != 0 &&
           (chosen == CLIENT_COUNT || sessions[other] > sessions[chosen]) -> chosen = other
    :: else
    fi
  }
  if
  :: chosen != CLIENT_COUNT -> sessions[chosen] = version; clients[chosen].is_superseded = false
  :: else
  fi
}

active proctype run_environment() {
end:
  do
  :: d_step { restart_count < MAX_RESTARTS -> restart_gateway(0) }
  :: d_step { restart_count < MAX_RESTARTS -> restart_gateway(1) }
  :: d_step { named_volume == OLD_VOLUME && version < MAX_VERSION -> attach_volume(0) }
  :: d_step { named_volume == OLD_VOLUME && version < MAX_VERSION -> attach_volume(1) }
  :: d_step { named_volume == OLD_VOLUME && MAX_DELETIONS > 0 -> named_volume = 0 }
  :: d_step { named_volume != OLD_VOLUME -> is_old_chain_working = false }
#ifdef MISTAKE_NAME_IS_REUSED_WHILE_THE_CHAIN_WORKS
  :: d_step { named_volume == 0 -> named_volume = NEW_VOLUME }
#else
  :: d_step { named_volume == 0 && !is_old_chain_working -> named_volume = NEW_VOLUME }
#endif
  od
}
