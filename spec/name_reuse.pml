/*
 * The clients of one volume name, their gateways' records, and the name's reuse.
 *
 * Abstractions:
 * - Clients 0 and 1 share a gateway, and client 2 has another. All use the plain name.
 * - The name belongs to OLD_VOLUME and later to NEW_VOLUME.
 * - A client that disconnects cleanly and connects again is a new client.
 *
 * Each MISTAKE_* macro introduces one protocol error, which spec/check.py expects Spin to find.
 */

#define CLIENT_COUNT 3
#define OLD_VOLUME 1
#define NEW_VOLUME 2
#define GATEWAY(client) ((client) / 2)

typedef Client {
  byte volume;       /* In the gateway's memory. 0 without a connection. */
  byte saved_volume; /* In the gateway's file. */
  /* Known only to the monitor: the one that it has used, or that had the name when it connected. */
  byte expected_volume
};

Client clients[CLIENT_COUNT];
byte named_volume = OLD_VOLUME; /* 0 between the deletion and the creation. */
bool is_old_chain_working = true;
byte restart_count;
hidden byte other;

#ifdef MISTAKE_READ_BEFORE_RECORD_IS_SAVED
#define MAY_READ(client) (clients[client].volume != 0)
#else
#define MAY_READ(client) \
  (clients[client].volume != 0 && clients[client].saved_volume == clients[client].volume)
#endif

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
    clients[self].volume != 0 -> clients[self].saved_volume = clients[self].volume
  }
  :: d_step { /* A read or a write. */
    MAY_READ(self) && (clients[self].volume == NEW_VOLUME || is_old_chain_working) ->
    assert(clients[self].expected_volume == 0 ||
           clients[self].expected_volume == clients[self].volume);
    clients[self].expected_volume = clients[self].volume
  }
  :: d_step { /* A clean disconnect. */
    clients[self].volume != 0 ->
    clients[self].volume = 0;
    clients[self].saved_volume = 0;
    clients[self].expected_volume = 0
  }
  od
}

inline restart_gateway(gateway) {
  for (other : 0 .. CLIENT_COUNT - 1) {
    if
    :: GATEWAY(other) == gateway -> clients[other].volume = 0
    :: else
    fi
  }
  restart_count++
}

active proctype run_environment() {
end:
  do
  :: d_step { restart_count < MAX_RESTARTS -> restart_gateway(0) }
  :: d_step { restart_count < MAX_RESTARTS -> restart_gateway(1) }
  :: d_step { named_volume == OLD_VOLUME -> named_volume = 0 }
  :: d_step { named_volume != OLD_VOLUME -> is_old_chain_working = false }
#ifdef MISTAKE_NAME_IS_REUSED_WHILE_THE_CHAIN_WORKS
  :: d_step { named_volume == 0 -> named_volume = NEW_VOLUME }
#else
  :: d_step { named_volume == 0 && !is_old_chain_working -> named_volume = NEW_VOLUME }
#endif
  od
}
