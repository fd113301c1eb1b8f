/*
 * Read leases per reader and client, and their revocation in a chain change.
 *
 * A client is one gateway process's handle of the volume. Clients 0 and 1 are on different
 * gateways, and client 2 replaces client 0 when its gateway restarts.
 *
 * Abstractions:
 * - chain.pml checks the logs. Here a write is one step of all members, and raises the version.
 * - A lease expires in one step for both servers; a reader's own margin only ends it earlier.
 * - Reads are not steps: the monitor checks every reader and client that could complete one. A
 *   reply that is delayed was current when it was sent.
 * - A read that follows the chain needs no lease, and each of its hops is a step.
 * - A client learns an epoch at any time, and a restarted one may learn an outdated epoch.
 *
 * Each MISTAKE_* macro introduces one protocol error, which spec/check.py expects Spin to find.
 */

#define CLIENT_COUNT 3
#define ALL_SERVERS ((1 << SERVER_COUNT) - 1)
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) & BIT(index)) != 0)
#define HAS_TWO(set) (((set) & ((set) - 1)) != 0)
#define FOR_SERVERS(server) for (server : 0 .. SERVER_COUNT - 1)
#define FOR_CLIENTS(client) for (client : 0 .. CLIENT_COUNT - 1)

/* Server 0 is the only reader. The others behave alike, and none depends on another's leases. */
#define READER 0

typedef Server {
  byte epoch;          /* The one that it serves, or 0 while it is sealed or restarted. */
  byte members;
  byte version;
  byte leased_clients;    /* The unexpired leases that it granted to the reader, in any process. */
  byte recorded_clients;  /* Those among them that its process knows. */
  bool has_restarted      /* Within the last lease duration. */
}
Server servers[SERVER_COUNT];

byte client_epochs[CLIENT_COUNT];   /* 0 while the client does not exist. */
byte revoked_epochs[CLIENT_COUNT];  /* It discards the replies of this epoch and earlier ones. */

byte active_epoch = 1;
byte active_members = ALL_SERVERS;
byte acknowledged_version;
byte restart_count;

/* The coordinator. */
byte proposed_members;
byte sealed_servers;
byte awaited_clients;   /* The reader may have a lease for them from every sealed witness. */

hidden byte i, j, count;

#ifdef MISTAKE_LEASE_SHARED_BETWEEN_GATEWAYS
#define USABLE_LEASES(client) (BIT(CLIENT_COUNT) - 1)
#elif defined(MISTAKE_LEASE_SURVIVES_GATEWAY_RESTART)
#define USABLE_LEASES(client) ((client) == 2 -> 5 : BIT(client))
#else
#define USABLE_LEASES(client) BIT(client)
#endif

#define SELF servers[self]
#define WITNESSES (sealed_servers & active_members)
#define MAY_HAVE_LEASED(server) \
  (servers[server].has_restarted -> BIT(CLIENT_COUNT) - 1 : servers[server].recorded_clients)

inline grant_lease(client) {
  SELF.leased_clients = SELF.leased_clients | BIT(client);
  SELF.recorded_clients = SELF.recorded_clients | BIT(client)
}

/* The coordinator's clock lets a lease expire when one witness's does. */
inline expire_lease(client) {
  SELF.leased_clients = SELF.leased_clients & ~BIT(client);
  SELF.recorded_clients = SELF.recorded_clients & ~BIT(client);
  awaited_clients = (CONTAINS(WITNESSES, self) -> awaited_clients & ~BIT(client) : awaited_clients)
}

#define CAN_GRANT(client) \
  (self != READER && SELF.epoch != 0 && SELF.epoch == servers[READER].epoch && \
   client_epochs[client] == SELF.epoch)

proctype server(byte self) {
end:
  do
  :: d_step { CAN_GRANT(0) -> grant_lease(0) }
  :: d_step { CAN_GRANT(1) -> grant_lease(1) }
  :: d_step { CAN_GRANT(2) -> grant_lease(2) }
  :: d_step { expire_lease(0) }
  :: d_step { expire_lease(1) }
  :: d_step { expire_lease(2) }
  :: d_step {
       SELF.has_restarted && SELF.leased_clients == SELF.recorded_clients ->
       SELF.has_restarted = false;
       awaited_clients =
           (CONTAINS(WITNESSES, self) -> awaited_clients & SELF.recorded_clients : awaited_clients)
     }
  :: d_step {
       restart_count < MAX_RESTARTS && self == 1 ->
       restart_count++;
       SELF.epoch = 0;
       SELF.recorded_clients = 0;
#ifndef MISTAKE_RESTARTED_GRANTOR_FORGETS_LEASES
       SELF.has_restarted = true
#endif
     }
  :: d_step {
       proposed_members != 0 && !CONTAINS(sealed_servers, self) ->
       SELF.epoch = 0;
       sealed_servers = sealed_servers | BIT(self);
       if
       :: self == READER -> awaited_clients = 0
       :: self != READER && CONTAINS(active_members, self) ->
          awaited_clients = awaited_clients & MAY_HAVE_LEASED(self)
       :: else
       fi
     }
  od
}

proctype client(byte self) {
  byte client_epoch;
end:
  do
  :: d_step { client_epochs[self] != 0 -> client_epochs[self] = active_epoch }
  :: atomic {
       self == 2 && client_epochs[0] != 0 ->
       client_epochs[0] = 0;
       revoked_epochs[0] = 0;
       select(client_epoch : 1 .. active_epoch);
       client_epochs[2] = client_epoch;
       client_epoch = 0
     }
  :: d_step {
       client_epochs[self] != 0 && WITNESSES != 0 ->
#ifndef MISTAKE_CLIENT_ACCEPTS_REVOKED_REPLY
       revoked_epochs[self] = active_epoch;
#endif
#ifdef MISTAKE_ONE_CONFIRMATION_ENDS_ALL_LEASES
       awaited_clients = 0
#else
       awaited_clients = awaited_clients & ~BIT(self)
#endif
     }
  od
}

proctype coordinator() {
end:
  do
  :: atomic {
       active_epoch < MAX_EPOCH ->
       select(proposed_members : 1 .. ALL_SERVERS);
       proposed_members = (HAS_TWO(proposed_members) -> proposed_members : active_members);
       sealed_servers = 0;
       awaited_clients = (CONTAINS(active_members, READER) -> BIT(CLIENT_COUNT) - 1 : 0)
     }
  :: d_step {
       proposed_members != 0 && (proposed_members & ~sealed_servers) == 0 && WITNESSES != 0 &&
       awaited_clients == 0 ->
       active_epoch++;
       active_members = proposed_members;
       FOR_SERVERS(i) {
         if
         :: CONTAINS(active_members, i) ->
            servers[i].epoch = active_epoch;
            servers[i].members = active_members;
            servers[i].version = acknowledged_version
         :: else
         fi
       }
       proposed_members = 0;
       sealed_servers = 0
     }
  :: d_step {
       acknowledged_version < active_epoch ->
       count = 0;
       FOR_SERVERS(i) {
         count = count + (CONTAINS(active_members, i) && servers[i].epoch != active_epoch)
       }
       acknowledged_version = (count == 0 -> active_epoch : acknowledged_version);
       FOR_SERVERS(i) {
         servers[i].version =
             (count == 0 && CONTAINS(active_members, i) -> active_epoch : servers[i].version)
       }
       skip
     }
  od
}

/* I2 and I3: a reply that a client would accept has the last acknowledged version. */
proctype monitor() {
end:
  do
  :: d_step {
       FOR_CLIENTS(j) {
         count = servers[READER].epoch != 0 && client_epochs[j] == servers[READER].epoch &&
                 revoked_epochs[j] < servers[READER].epoch;
#ifdef MISTAKE_ONE_GRANT_SUFFICES
         count = count && servers[1].epoch == servers[READER].epoch &&
                 CONTAINS(servers[1].leased_clients, j);
#else
         FOR_SERVERS(i) {
           count = count && (i == READER || !CONTAINS(servers[READER].members, i) ||
                             (servers[i].leased_clients & USABLE_LEASES(j)) != 0)
         }
#endif
         assert(!count || servers[READER].version == acknowledged_version)
       }
       skip
     }
  od
}

/* One read visits the members of its epoch, the reader last. Its data is fetched later still. */
proctype chain_read() {
  byte epoch, start_version;
  byte position = SERVER_COUNT - 1;
  atomic {
    select(epoch : 1 .. active_epoch);
    start_version = acknowledged_version
  }
end:
  do
  :: d_step { position != READER && servers[position].epoch == epoch -> position-- }
  :: d_step {
       position != READER && servers[READER].epoch == epoch &&
       !CONTAINS(servers[READER].members, position) -> position--
     }
#ifdef MISTAKE_CHAIN_READ_SKIPS_MEMBER
  :: d_step { position > 1 -> position = 1 }
#endif
  :: d_step {
       position == READER && servers[READER].epoch == epoch ->
       assert(servers[READER].version >= start_version)
     }
  od
}

init {
  byte index;
  atomic {
    client_epochs[0] = 1;
    client_epochs[1] = 1;
    FOR_SERVERS(index) {
      servers[index].epoch = 1;
      servers[index].members = ALL_SERVERS;
      run server(index)
    }
#if HAS_CHAIN_READ
    client_epochs[0] = 0;
    client_epochs[1] = 0;
    run chain_read();
#else
    FOR_CLIENTS(index) { run client(index) }
#endif
    run coordinator();
    run monitor()
  }
}
