/* The in-sync set of a store group (src/store/replica/in_sync_member.h), for one write.
 *
 * Stores restart at any time, and one disk at a time is old until its store has caught up. A store
 * that is never scheduled is a lost machine. Requests to etcd outlive their sender. The group has
 * one membership; the simulator combines this protocol with spares. */

#define ANY_TWO_ACKNOWLEDGMENTS 1
#define NO_EXCLUSION_ID_COMPARISON 2
#define THREE_WITHOUT_INCARNATIONS 3
#define PERMIT_FROM_READ 4
#define PERMIT_SURVIVES_RESTART 5
#define NO_FENCE 6
#define FENCE_DURING_GRANT 7
#define INCLUSION_BY_RECOVERING_STORE 8
#define RECORD_READ_AFTER_COPY 9
#define CATCH_UP_FROM_EXCLUDED_PEER 10
#define PERMIT_SURVIVES_RESTART_OF_PEER 11
/* Two stores omit the third without etcd, and each records that on its disk with the write. */
#define EXCLUSION_ON_STORE_DISKS 12
#ifndef MISTAKE
#define MISTAKE 0
#endif

/* With PROPERTY=NO_CATCH_UP_FROM_ONE, a violation shows that two restarted stores serve alone. */
#define SAFETY_ONLY 0
#define NO_CATCH_UP_FROM_ONE 1
/* Checks the answers and the copies, but not the record in etcd. */
#define NO_WRITE_LOST 2
#ifndef PROPERTY
#define PROPERTY SAFETY_ONLY
#endif

/* With 1, a restarted store always copies both peers. */
#ifndef NEEDS_BOTH_PEERS
#define NEEDS_BOTH_PEERS 0
#endif
#ifndef MAX_RESTARTS
#define MAX_RESTARTS 2
#endif
#ifndef MAX_EXCLUSIONS
#define MAX_EXCLUSIONS 2
#endif
/* The slots that can be excluded, as a mask. */
#ifndef EXCLUDED_SLOTS
#define EXCLUDED_SLOTS 4
#endif
/* The replicas whose acknowledgments decide the write: 3 for stores 0 and 1, which by symmetry stand
 * for any two, or 7 for all. */
#ifndef QUORUM
#define QUORUM 3
#endif

#define NONE 3
#define AT(store, slot) (3 * (store) + (slot))

/* etcd. An identifier is 0 while the slot is in sync. */
byte exclusion_id[3];
byte exclusion_count;

bit has_write[3];
bit is_serving[3] = 1;
/* By store and slot. A store's own entry is its incarnation. */
byte incarnation[9];
byte permit[9];
/* Masks of slots: the peers that a recovering store has copied, and the set that it has read. */
byte copied_peers[3];
byte read_set[3];
byte old_store = NONE;
byte restart_count;

/* A grant that etcd has committed, and whose response is in flight. */
byte grant_store = NONE, grant_slot, grant_id;

/* An inclusion. It is void once its slot has had another grant. */
#define IDLE 0
#define FENCED 1
#define SENT 2
byte inclusion_step, inclusion_store, inclusion_slot;
bit is_write_before_fence;

/* The client's latest acknowledgment from each store. */
bit has_acknowledgment[3];
byte acknowledged_incarnation[9];
byte acknowledged_permit[3];
bit is_acknowledged;

#define AGREE_ON(a, b, slot) \
  (acknowledged_incarnation[AT(a, slot)] == acknowledged_incarnation[AT(b, slot)])
#define IS_CONSISTENT(a, b) \
  (has_acknowledgment[a] && has_acknowledgment[b] && AGREE_ON(a, b, a) && AGREE_ON(a, b, b))
#define IS_PAIR_PERMITTED \
  (MISTAKE == ANY_TWO_ACKNOWLEDGMENTS || MISTAKE == EXCLUSION_ON_STORE_DISKS || \
   (acknowledged_permit[0] * acknowledged_permit[1] != 0 && \
   (MISTAKE == NO_EXCLUSION_ID_COMPARISON || acknowledged_permit[0] == acknowledged_permit[1])))
#define IS_TRIPLE_DURABLE \
  (has_acknowledgment[0] && has_acknowledgment[1] && has_acknowledgment[2] && \
   (MISTAKE == THREE_WITHOUT_INCARNATIONS || \
    (IS_CONSISTENT(0, 1) && IS_CONSISTENT(0, 2) && IS_CONSISTENT(1, 2))))
#define IN_SYNC_SET \
  ((exclusion_id[0] == 0) | (exclusion_id[1] == 0) << 1 | (exclusion_id[2] == 0) << 2)
#define CONTAINS(mask, slot) (((mask) >> (slot)) & 1)
#define KNOWS(peer, store) (incarnation[AT(peer, store)] == incarnation[AT(store, store)])
#define IS_SUFFICIENT(store, peer, set) \
  (!NEEDS_BOTH_PEERS && \
   !(MISTAKE == EXCLUSION_ON_STORE_DISKS && (store == 2 || peer == 2) && (has_write[store] || has_write[peer])) && \
   (CONTAINS(set, peer) || (MISTAKE == CATCH_UP_FROM_EXCLUDED_PEER && set != 0)) && \
   (CONTAINS(set, store) || is_serving[peer]))
#define ANSWERS_ABSENT(store) (is_serving[store] && !has_write[store])

hidden byte i;

inline end_inclusion() {
  inclusion_step = IDLE; inclusion_store = 0; inclusion_slot = 0; is_write_before_fence = 0
}

inline end_grant() {
  grant_store = NONE; grant_slot = 0; grant_id = 0
}

inline start_serving(store) {
  is_serving[store] = 1; copied_peers[store] = 0; read_set[store] = 0;
  old_store = (old_store == store -> NONE : old_store)
}

inline restart(store) {
  restart_count++;
  is_serving[store] = 0; copied_peers[store] = 0; read_set[store] = 0;
  for (i : 0 .. 2) {
    incarnation[AT(store, i)] = (i == store -> incarnation[AT(store, i)] + 1 : 255);
    permit[AT(store, i)] = (MISTAKE == PERMIT_SURVIVES_RESTART && i == 2 -> exclusion_count : 0);
    copied_peers[i] = copied_peers[i] & ~(1 << store)
  }
  if
  :: grant_store == store -> end_grant()
  :: else
  fi;
  if
  :: inclusion_store == store && inclusion_step != SENT -> end_inclusion()
  :: else
  fi
}

/* The steps of a store that concern itself. */
proctype Store(byte store) {
  do
  :: d_step { restart_count < MAX_RESTARTS -> restart(store) }
  :: d_step {
       restart_count < MAX_RESTARTS && (old_store == NONE || old_store == store) ->
       restart(store); old_store = store; has_write[store] = 0
     }
  :: d_step { !is_serving[store] && read_set[store] != IN_SYNC_SET -> read_set[store] = IN_SYNC_SET }
  :: d_step {
       !is_serving[store] && (copied_peers[store] | 1 << store) == 7 -> start_serving(store)
     }
  :: d_step {
       CONTAINS(QUORUM, store) && is_serving[store] && !is_acknowledged ->
       for (i : 0 .. 2) {
         acknowledged_incarnation[AT(store, i)] = CONTAINS(QUORUM, i) * incarnation[AT(store, i)]
       }
       has_write[store] = 1; has_acknowledgment[store] = 1;
       acknowledged_permit[store] = permit[AT(store, 2)]
     }
  /* The response to a request for permits amends an acknowledgment of the same process. */
  :: d_step {
       is_serving[store] && has_acknowledgment[store] &&
       acknowledged_incarnation[AT(store, store)] == incarnation[AT(store, store)] ->
       acknowledged_permit[store] = permit[AT(store, 2)]
     }
  :: d_step { grant_store == store -> permit[AT(store, grant_slot)] = grant_id; end_grant() }
  od
}

/* The steps of a store that concern one peer. */
proctype Link(byte store; byte peer) {
  do
  /* A permit, and a request for one, is for the incarnation of the peer that the store knew. */
  :: d_step {
       !KNOWS(store, peer) ->
       incarnation[AT(store, peer)] = incarnation[AT(peer, peer)];
       if
       :: MISTAKE != PERMIT_SURVIVES_RESTART_OF_PEER ->
          permit[AT(store, peer)] = 0;
          grant_id = (grant_store == store && grant_slot == peer -> 0 : grant_id)
       :: else
       fi
     }
  :: d_step {
       !is_serving[store] && KNOWS(peer, store) ->
       has_write[store] = has_write[store] | has_write[peer];
       copied_peers[store] = copied_peers[store] | 1 << peer;
       if
       :: IS_SUFFICIENT(store, peer, read_set[store]) ->
          assert(PROPERTY != NO_CATCH_UP_FROM_ONE || !is_acknowledged || is_serving[peer] ||
                 old_store != store);
          start_serving(store)
       :: else
       fi
     }
  :: d_step {
       MISTAKE == RECORD_READ_AFTER_COPY && CONTAINS(copied_peers[store], peer) &&
       IS_SUFFICIENT(store, peer, IN_SYNC_SET) -> start_serving(store)
     }
  :: d_step {
       CONTAINS(EXCLUDED_SLOTS, peer) && grant_store == NONE && !is_acknowledged &&
       (exclusion_id[peer] != 0 || exclusion_count < MAX_EXCLUSIONS) ->
       if
       :: inclusion_slot == peer && !(MISTAKE == PERMIT_FROM_READ && exclusion_id[peer] != 0) ->
          end_inclusion()
       :: else
       fi;
       if
       :: exclusion_id[peer] == 0 -> exclusion_count++; exclusion_id[peer] = exclusion_count
       :: else
       fi;
       grant_store = store; grant_slot = peer; grant_id = exclusion_id[peer]
     }
  /* The fence. A grant since the earlier read of the record would void it. */
  :: d_step {
       inclusion_step == IDLE && exclusion_id[peer] != 0 &&
       (grant_store != store || grant_slot != peer || MISTAKE == FENCE_DURING_GRANT) &&
       (is_serving[store] || MISTAKE == INCLUSION_BY_RECOVERING_STORE) ->
       permit[AT(store, peer)] = (MISTAKE == NO_FENCE -> permit[AT(store, peer)] : 0);
       is_write_before_fence = has_write[store];
       inclusion_step = FENCED; inclusion_store = store; inclusion_slot = peer
     }
  /* The peer has applied the log up to the fence. */
  :: d_step {
       inclusion_step == FENCED && inclusion_store == store && inclusion_slot == peer &&
       is_serving[peer] ->
       has_write[peer] = has_write[peer] | is_write_before_fence;
       is_write_before_fence = 0; inclusion_step = SENT
     }
  od
}

init {
  atomic {
    run Store(0); run Store(1); run Store(2);
    run Link(0, 1); run Link(0, 2); run Link(1, 0); run Link(1, 2); run Link(2, 0); run Link(2, 1)
  }
  do
  :: d_step { inclusion_step == SENT -> exclusion_id[inclusion_slot] = 0; end_inclusion() }
  :: d_step { inclusion_step != IDLE -> end_inclusion() }
  /* Later grants only restrict catch-ups, so the search omits them. */
  :: d_step {
       !is_acknowledged && (IS_TRIPLE_DURABLE || (IS_CONSISTENT(0, 1) && IS_PAIR_PERMITTED)) ->
       is_acknowledged = 1; exclusion_count = 0; end_grant();
       for (i : 0 .. 8) {
         has_acknowledgment[i / 3] = 0; acknowledged_incarnation[i] = 0; acknowledged_permit[i / 3] = 0;
         permit[i] = 0; exclusion_id[i / 3] = exclusion_id[i / 3] != 0
       }
       skip
     }
  /* No two serving stores lack the write, nor does one that is in sync. It has two copies unless a
   * disk is still old. */
  :: d_step {
       is_acknowledged ->
       assert(ANSWERS_ABSENT(0) + ANSWERS_ABSENT(1) + ANSWERS_ABSENT(2) <= 1);
       assert(PROPERTY == NO_WRITE_LOST || !ANSWERS_ABSENT(2) || exclusion_id[2] != 0);
       assert(has_write[0] + has_write[1] + has_write[2] + (old_store != NONE) >= 2)
     }
  od
}
