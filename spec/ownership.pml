/*
 * Who may write to a volume: the clients, their gateways and the owner table.
 *
 * Abstractions:
 * - The chain is one linearizable object, which chain.pml justifies.
 * - Each client has its own gateway, and one write at a time. Clients connect in the order of their
 *   indexes. One that has ended stays ended; its process would return as another client.
 * - A process that also uses a second gateway of its host is a second client there.
 * - A request takes effect at once, with or without its reply. The network may also keep a copy of
 *   one ACQUIRE and of one write, and deliver it at any later time.
 * - There is no clock. Each timeout may expire whenever a client waits.
 * - The log index counts only the records that change the table.
 * - A rollback that records a loss stops every client, so only the other kind is modeled.
 *
 * The monitor asserts that:
 * - no outdated client writes, and none after a rollback of something that it has seen;
 * - no client writes while another one holds the volume;
 * - a write takes effect at most once, and not after a later one of its client;
 * - a client that is alone from its first access on is never refused, unless it may be the target of
 *   a migration whose source has lost the volume to a third client.
 *
 * Each MISTAKE_* macro introduces one protocol error, which spec/check.py expects Spin to find.
 */

#define FOR_CLIENTS(client) for (client : 0 .. CLIENT_COUNT - 1)

typedef Table {
  byte index;
  byte version;
  byte client_count;
  byte owner;         /* A client number, or 0. */
  byte owner_token;
  byte acquire_index; /* 0 while the owner's writes are void. */
  byte last_writer;
  byte min_number;      /* Every lower client but last_writer is outdated. */
  byte released_count;  /* The client_count when last_writer last lost the volume. */
  byte first_write_index;
  byte last_write_index;
  byte window_token;
  byte window_number; /* The last request of window_token that was applied. */
  /* Known only to the monitor, and rolled back with the table. */
  byte holder;          /* The index of the client that has written and not lost the volume, + 1. */
  byte writing_client;  /* The same for the last that has written. */
  byte outdated_clients; /* One bit for each. */
  /* One bit for each client since whose connection a client that had written has owned the volume. */
  byte overlapping_clients
};

typedef Client {
  /* In the gateway's file. */
  byte number; /* 0 before the handshake. */
  bool has_access;
  byte first_access_index;
  byte handover_index; /* + 1; 0 without one. */
  bool has_ended;
  bool is_stopped; /* By a rollback. */
  byte seen_index;
  /* In the gateway's memory. */
  byte restart_count; /* Determines the token. */
  byte acquire_index;
  bool may_own;
  bool has_write;   /* It awaits the reply to request_number. */
  bool is_sent;     /* That write has left the gateway. */
  byte request_number;
  /* Known only to the monitor. */
  byte applied_number;
  bool has_read;
  byte source;        /* The index + 1 of a client whose migration target it may be, or 0. */
  bool may_be_target; /* Another client has begun to write after HAS_MET_OWNER became true. */
  bool is_alone;
  bool has_lost_state;
  byte handover_source /* Table.writing_client + 1 while the handover is valid, or 0. */
};

typedef Request {
  byte client; /* The index + 1, or 0 if there is no request. */
  byte token;
  byte number;
  byte index; /* The table version of an ACQUIRE, or the acquire index of a write. */
  byte first_access_index;
  byte handover_index
};

Table table, image;
Client clients[CLIENT_COUNT];
Request delayed_acquire, delayed_write;
bool has_image;
bool is_attachment_pending;
byte write_count, restart_count, delay_count, attach_count, handover_count, rollback_count;
byte unknown_count, timeout_count;
byte result;
hidden byte other;

#define OK 1
#define HELD 2
#define OUTDATED 3
#define STALE 4
#define NOT_OWNER 5

#define SELF clients[client]
#define TOKEN (1 + client + CLIENT_COUNT * SELF.restart_count)
#define CAN_APPEND (table.index < MAX_INDEX && !is_attachment_pending)
#ifdef MISTAKE_ROLLBACK_STOPS_NOBODY
#define IS_SERVED(client) (clients[client].number != 0)
#else
#define IS_SERVED(client) (clients[client].number != 0 && !clients[client].is_stopped)
#endif
#define IS_RUNNING(client) (IS_SERVED(client) && !clients[client].has_ended)
#if defined(MISTAKE_ENDED_CLIENT_IS_FORGOTTEN)
#define IS_SHARED(client) (!clients[client].has_ended)
#elif defined(MISTAKE_ONLY_ACCESSES_ARE_SHARED)
#define IS_SHARED(client) clients[client].has_access
#else
#define IS_SHARED(client) true /* With the host's other gateways. */
#endif
#define IS_HANDOVER_VALID(number, index) \
  (index > table.first_write_index || (index != 0 && table.min_number <= number))
#define HAS_OTHER_OWNER (table.owner != 0 && table.owner != SELF.number)
#define HAS_MET_OWNER(client) ((table.overlapping_clients & (1 << client)) != 0)

inline copy_table(target, source) {
  target.index = source.index;
  target.version = source.version;
  target.client_count = source.client_count;
  target.owner = source.owner;
  target.owner_token = source.owner_token;
  target.acquire_index = source.acquire_index;
  target.last_writer = source.last_writer;
  target.min_number = source.min_number;
  target.released_count = source.released_count;
  target.first_write_index = source.first_write_index;
  target.last_write_index = source.last_write_index;
  target.window_token = source.window_token;
  target.window_number = source.window_number;
  target.holder = source.holder;
  target.writing_client = source.writing_client;
  target.outdated_clients = source.outdated_clients;
  target.overlapping_clients = source.overlapping_clients
}

inline clear_request(request) {
  request.client = 0;
  request.token = 0;
  request.number = 0;
  request.index = 0;
  request.first_access_index = 0;
  request.handover_index = 0
}

inline observe_index() { SELF.seen_index = (MAX_ROLLBACKS > 0 -> table.index : 0) }

inline note_overlap(client_index, condition) {
  table.overlapping_clients = table.overlapping_clients | ((condition) << client_index)
}

inline append_table_change() {
  table.index++;
  table.version = table.index
}

inline raise_min_number(limit) {
  table.min_number = (limit > table.min_number -> limit : table.min_number)
}

inline end_acquisition() {
  if
  :: table.owner != 0 && table.owner == table.last_writer ->
     table.released_count = table.client_count
  :: else
  fi
}

inline release_owner() {
#ifdef MISTAKE_VOID_OWNER_HAS_TARGETS
  end_acquisition();
#else
  if
  :: table.acquire_index != 0 -> end_acquisition()
  :: else
  fi;
#endif
  append_table_change();
  table.owner = 0;
  table.owner_token = 0;
  table.acquire_index = 0;
#ifdef MISTAKE_RELEASE_FORGETS_WINDOW
  table.window_token = 0;
#endif
}

/* Sets `result` to OK if the owner's gateway would report it alive. */
inline query_owner() {
  result = 0;
  FOR_CLIENTS(other) {
    if
    :: IS_RUNNING(other) && clients[other].number == table.owner && clients[other].may_own ->
       result = OK
    :: else
    fi
  }
}

inline handle_acquire(client, sent_token, known_version, access_index, known_handover_index) {
  if
#ifdef MISTAKE_HANDOVER_NEVER_ENDS
  :: known_handover_index != 0 -> result = OK
#else
  :: IS_HANDOVER_VALID(SELF.number, known_handover_index) -> result = OK
#endif
  :: else ->
     if
     :: table.last_writer != SELF.number && (false
#ifndef MISTAKE_ORDER_IS_IGNORED
        || table.min_number > SELF.number
#endif
#ifndef MISTAKE_LAST_CLIENT_WINS
        || table.last_write_index > access_index
#endif
        ) -> result = OUTDATED
     :: else ->
#ifdef MISTAKE_OWNER_IS_DISPLACED
        result = OK
#else
        result = (HAS_OTHER_OWNER -> HELD : OK)
#endif
     fi
  fi;
  if
#ifndef MISTAKE_DELAYED_ACQUIRE_TAKES_EFFECT
  :: result == OK && known_version != table.version -> result = STALE
#endif
  :: else ->
     if
     :: result == OK ->
        end_acquisition();
        append_table_change();
        table.owner = SELF.number;
        table.owner_token = sent_token;
        table.acquire_index = table.index;
        FOR_CLIENTS(other) {
          note_overlap(other, clients[other].number != 0 && table.owner == table.last_writer)
        }
        if
        :: SELF.handover_source != 0 -> table.holder = 0
        :: else
        fi
     :: else
     fi
  fi
}

inline monitor_write(client, sent_number) {
  assert(SELF.handover_source != 0 || (table.outdated_clients & (1 << client)) == 0);
  assert(!SELF.has_lost_state);
  assert(table.holder == 0 || table.holder == client + 1);
  assert(sent_number > SELF.applied_number);
  SELF.applied_number = sent_number;
  FOR_CLIENTS(other) {
    if
    :: other < client || (other > client && clients[other].has_read) ||
           (clients[other].source != 0 && clients[other].source != client + 1) ->
       table.outdated_clients = table.outdated_clients | (1 << other)
    :: else
    fi;
    /* An earlier client is the source, unless the target has met another owner. */
    if
    :: clients[other].handover_source != 0 && clients[other].handover_source != client + 2 ->
       clients[other].handover_source =
           (client < other && !HAS_MET_OWNER(other) -> client + 2 : 0)
    :: else
    fi;
    clients[other].may_be_target = clients[other].may_be_target ||
        (HAS_MET_OWNER(other) && !clients[other].has_access &&
         table.writing_client != client + 1);
    note_overlap(other, clients[other].number != 0)
  }
  table.outdated_clients = table.outdated_clients & ~(1 << client);
  table.holder = client + 1;
  table.writing_client = client + 1
}

inline handle_write(client, sent_token, sent_number, known_acquire_index) {
  if
  :: table.window_token == sent_token && table.window_number >= sent_number -> result = OK
  :: else ->
     if
#ifdef MISTAKE_TOKEN_IS_IGNORED
     :: table.owner == SELF.number && table.acquire_index != 0 ->
#else
     :: table.owner_token == sent_token && table.acquire_index == known_acquire_index ->
#endif
        monitor_write(client, sent_number);
        table.index++;
        if
        :: table.last_writer != table.owner ->
           table.first_write_index = table.index;
           raise_min_number(table.owner);
#ifndef MISTAKE_TARGET_SURVIVES_THIRD_WRITER
           raise_min_number(table.released_count + 1);
#endif
        :: else
        fi;
        table.last_writer = table.owner;
        table.last_write_index = table.index;
        table.window_token = sent_token;
        table.window_number = sent_number;
        result = OK
     :: else -> result = NOT_OWNER
     fi
  fi
}

inline clear_alone_flags() {
  FOR_CLIENTS(other) { clients[other].is_alone = false }
}

inline apply_attachment() {
  release_owner();
#ifndef MISTAKE_ATTACH_ONLY_RELEASES
  table.client_count++;
  table.last_writer = 0;
  table.min_number = table.client_count;
  table.first_write_index = table.index;
  table.last_write_index = table.index;
#endif
}

inline monitor_attachment() {
  clear_alone_flags();
  table.holder = 0;
  table.writing_client = 0;
  FOR_CLIENTS(other) {
    clients[other].handover_source = 0;
    if
    :: clients[other].number != 0 -> table.outdated_clients = table.outdated_clients | (1 << other)
    :: else
    fi
  }
}

inline complete_access() {
  SELF.has_access = true;
  SELF.first_access_index = table.index;
  SELF.has_read = true;
  observe_index();
  SELF.is_alone = (table.outdated_clients & (1 << client)) == 0 && !SELF.may_be_target;
  FOR_CLIENTS(other) {
    if
    :: other != client && clients[other].number != 0 && !clients[other].has_ended ->
       SELF.is_alone = false
    :: else
    fi
  }
}

inline finish_write() {
  SELF.has_write = false;
  SELF.is_sent = false
}

active [CLIENT_COUNT] proctype run_client() {
  byte client = _pid;
end:
  do
  :: d_step { /* Connect. */
       CAN_APPEND && SELF.number == 0 && (client == 0 || clients[client - 1].number != 0) ->
       clear_alone_flags();
       table.index++;
       table.client_count++;
       SELF.number = table.client_count;
       SELF.source = (table.acquire_index != 0 -> table.holder : 0);
       note_overlap(client, table.acquire_index != 0 && table.owner == table.last_writer);
       observe_index()
     }
  :: d_step { /* The client is unidentified, and may have read anything. */
       IS_RUNNING(client) && !SELF.has_access && unknown_count < MAX_UNKNOWN_CLIENTS ->
       unknown_count++;
       SELF.has_access = true;
       SELF.has_read = true;
       if
       :: table.last_write_index != 0 ->
          table.outdated_clients = table.outdated_clients | (1 << client)
       :: else
       fi;
#ifdef MISTAKE_UNKNOWN_CLIENT_IS_NEW
       SELF.first_access_index = table.index
#endif
     }
  :: d_step { /* The first access of a client whose process is also the previous client. That one
                 may have ended since this one connected, or may have made no access. */
       CAN_APPEND && IS_RUNNING(client) && !SELF.has_access &&
       unknown_count < MAX_UNKNOWN_CLIENTS && client > 0 && IS_SERVED(client - 1) ->
       unknown_count++;
       complete_access();
       SELF.is_alone = false;
       if
       :: (table.outdated_clients & (1 << (client - 1))) != 0 ->
          table.outdated_clients = table.outdated_clients | (1 << client)
       :: else
       fi;
#ifndef MISTAKE_SECOND_GATEWAY_RENEWS_PROCESS
       if
       :: IS_SHARED(client - 1) && table.last_writer != clients[client - 1].number ->
          if
          :: table.min_number > clients[client - 1].number -> SELF.first_access_index = 0
          :: table.min_number <= clients[client - 1].number && clients[client - 1].has_access ->
             SELF.first_access_index = clients[client - 1].first_access_index
          :: else
          fi
       :: else
       fi
#endif
     }
#ifdef MISTAKE_READ_BEFORE_ACCESS_IS_SAVED
  :: d_step { IS_RUNNING(client) && !SELF.has_access -> SELF.has_read = true }
#endif
  :: atomic { /* The first read or write. */
       CAN_APPEND && IS_RUNNING(client) && !SELF.has_access ->
       d_step {
         query_owner();
#ifdef MISTAKE_ACCESS_DOES_NOT_WAIT
         result = OK
#endif
       }
       if
       :: d_step { !HAS_OTHER_OWNER || result == OK -> complete_access(); result = 0 }
       :: d_step {
            HAS_OTHER_OWNER && timeout_count < MAX_TIMEOUTS ->
            timeout_count++;
#ifndef MISTAKE_SILENT_OWNER_KEEPS_WRITING
            if
            :: table.acquire_index != 0 -> end_acquisition()
            :: else
            fi;
            append_table_change();
            table.acquire_index = 0;
#endif
            complete_access();
            result = 0
          }
       :: result = 0
       fi
     }
  :: d_step { /* The last writer flushes without an acquisition, and may complete a migration. */
       IS_RUNNING(client) && SELF.number == table.last_writer && table.acquire_index == 0 &&
       timeout_count > 0 && table.released_count != table.client_count ->
#ifndef MISTAKE_FLUSH_HAS_NO_TARGETS
       table.released_count = table.client_count;
#endif
       FOR_CLIENTS(other) {
         if
         :: other > client && clients[other].number != 0 && clients[other].source == 0 ->
            clients[other].source = client + 1
         :: else
         fi;
         note_overlap(other, clients[other].number != 0)
       }
       clear_alone_flags();
       result = 0
     }
  :: d_step { /* A client that has read flushes beside the owner, and may complete a migration. */
       IS_RUNNING(client) && SELF.has_access && HAS_OTHER_OWNER && SELF.handover_index == 0 &&
       table.min_number <= SELF.number && table.last_write_index <= SELF.first_access_index ->
#ifndef MISTAKE_FLUSH_OF_READER_IS_NOT_HELD
       FOR_CLIENTS(other) {
         if
         :: other > client && clients[other].number != 0 && !clients[other].has_access ->
            result = HELD
         :: else
         fi
       }
#endif
       FOR_CLIENTS(other) {
         if
         :: result != HELD && other > client && clients[other].number != 0 &&
                !clients[other].has_access ->
            clients[other].source = client + 1
         :: else
         fi
       }
       result = 0
     }
  :: d_step { /* The client sends a write. */
       IS_RUNNING(client) && SELF.has_access && !SELF.has_write && write_count < MAX_WRITES ->
       write_count++;
       SELF.has_write = true;
       SELF.request_number++
     }
  :: atomic { /* The gateway sends ACQUIRE. */
       CAN_APPEND && IS_RUNNING(client) && SELF.has_write && SELF.acquire_index == 0 ->
       SELF.may_own = true;
       if
       :: d_step {
            delayed_acquire.client == 0 && delay_count < MAX_DELAYS ->
            delay_count++;
            delayed_acquire.client = client + 1;
            delayed_acquire.token = TOKEN;
            delayed_acquire.index = table.version;
            delayed_acquire.first_access_index = SELF.first_access_index;
            delayed_acquire.handover_index = SELF.handover_index
          }
       :: d_step {
            handle_acquire(client, TOKEN, table.version, SELF.first_access_index,
                           SELF.handover_index)
          }
          if
          :: result == OK -> SELF.acquire_index = table.acquire_index; observe_index()
          :: result == OUTDATED -> assert(!SELF.is_alone); finish_write()
          :: result == HELD
          :: d_step { /* The owner expires, or its gateway reports that it has ended. */
               result == HELD && timeout_count < MAX_TIMEOUTS ->
               timeout_count++;
               release_owner();
               table.holder = 0
             }
          fi
       fi;
       result = 0
     }
  :: atomic { /* The gateway sends the write. */
       CAN_APPEND && IS_SERVED(client) && SELF.has_write && SELF.acquire_index != 0 ->
       SELF.is_sent = true;
       if
       :: d_step {
            delayed_write.client == 0 && delay_count < MAX_DELAYS ->
            delay_count++;
            delayed_write.client = client + 1;
            delayed_write.token = TOKEN;
            delayed_write.number = SELF.request_number;
            delayed_write.index = SELF.acquire_index
          }
       :: d_step { handle_write(client, TOKEN, SELF.request_number, SELF.acquire_index) }
          if
          :: result == OK -> finish_write(); observe_index()
          :: result == OK /* The reply is lost. */
          :: result == NOT_OWNER -> SELF.acquire_index = 0
          fi
       fi;
       result = 0
     }
#ifdef MISTAKE_ENDED_CLIENT_ACQUIRES
  :: d_step {
       CAN_APPEND && SELF.has_ended && SELF.is_sent && SELF.acquire_index == 0 ->
       handle_acquire(client, TOKEN, table.version, SELF.first_access_index, 0);
       SELF.acquire_index = (result == OK -> table.acquire_index : 0);
       result = 0
     }
#endif
  :: d_step { /* The client exits. */
       IS_RUNNING(client) ->
       SELF.has_ended = true;
       SELF.is_alone = false
     }
  :: d_step { /* The gateway sends RELEASE, because the client has ended or closed its socket. */
       CAN_APPEND && IS_SERVED(client) && SELF.may_own &&
       (!SELF.has_write || (SELF.has_ended && (!SELF.is_sent || SELF.acquire_index == 0))) ->
       if
       :: table.owner == SELF.number -> release_owner()
       :: else -> append_table_change()
       fi;
       table.holder = (table.holder == client + 1 -> 0 : table.holder);
       SELF.may_own = false;
       SELF.acquire_index = 0;
       finish_write();
#ifdef MISTAKE_CLOSED_CLIENT_IS_RENEWED
       SELF.first_access_index = table.index;
#endif
     }
  :: d_step { /* The gateway restarts. The client's write has failed, and it may send it anew. */
       IS_SERVED(client) && restart_count < MAX_RESTARTS ->
       restart_count++;
       SELF.restart_count++;
       SELF.acquire_index = 0;
       finish_write();
#ifdef MISTAKE_RESTART_FORGETS_ACCESS
       SELF.has_access = false;
#endif
     }
  :: d_step { /* `volume handover` */
#ifndef MISTAKE_HANDOVER_WITH_UNANSWERED_WRITE
       !SELF.is_sent &&
#endif
       IS_RUNNING(client) && handover_count < MAX_HANDOVERS && !is_attachment_pending ->
       handover_count++;
       SELF.handover_index = table.index + 1;
       SELF.handover_source = table.writing_client + 1;
       observe_index()
     }
  od
}

active proctype run_environment() {
  byte client;
end:
  do
  :: d_step {
       CAN_APPEND && delayed_acquire.client != 0 ->
       client = delayed_acquire.client - 1;
       handle_acquire(client, delayed_acquire.token, delayed_acquire.index,
                      delayed_acquire.first_access_index, delayed_acquire.handover_index);
       /* It must not leave an owner that its gateway will never release. */
       assert(result != OK || SELF.may_own);
       if
       ::
#ifndef MISTAKE_ENDED_CLIENT_USES_LATE_ANSWER
          !SELF.has_ended &&
#endif
          result == OK && delayed_acquire.token == TOKEN && SELF.acquire_index == 0 ->
          SELF.acquire_index = table.acquire_index;
          observe_index()
       :: else
       fi;
       clear_request(delayed_acquire);
       client = 0;
       result = 0
     }
  :: d_step {
       CAN_APPEND && delayed_write.client != 0 ->
       client = delayed_write.client - 1;
       handle_write(client, delayed_write.token, delayed_write.number, delayed_write.index);
       clear_request(delayed_write);
       client = 0;
       result = 0
     }
  :: d_step { /* `volume attach` names a gateway that is not the owner's. */
       CAN_APPEND && attach_count < MAX_ATTACHMENTS ->
       attach_count++;
       monitor_attachment();
       apply_attachment()
     }
  :: d_step {
       !has_image && rollback_count < MAX_ROLLBACKS && attach_count == 0 ->
       has_image = true;
       copy_table(image, table)
     }
  :: d_step { /* A rollback starts a new epoch, which voids the delayed requests. */
       has_image && rollback_count < MAX_ROLLBACKS ->
       rollback_count++;
       copy_table(table, image);
       clear_request(delayed_acquire);
       clear_request(delayed_write);
       clear_alone_flags();
       FOR_CLIENTS(other) {
         clients[other].has_lost_state = clients[other].seen_index > table.index;
         clients[other].is_stopped = clients[other].has_lost_state;
         /* Its gateway resends a write that was not acknowledged. */
         clients[other].applied_number = 0;
         if
         :: IS_HANDOVER_VALID(clients[other].number, clients[other].handover_index) ->
            clients[other].handover_source = table.writing_client + 1
         :: else
         fi
       }
       if
       :: attach_count > 0 ->
          monitor_attachment();
#ifndef MISTAKE_ROLLBACK_UNDOES_ATTACH
          is_attachment_pending = true
#endif
       :: else
       fi
     }
  :: d_step { is_attachment_pending -> is_attachment_pending = false; apply_attachment() }
  od
}
