"""The subset of etcd's v3 gRPC API that the store uses. It is the same in etcd 3.4 to 3.6.

Field numbers follow etcd's `rpc.proto` and `kv.proto`. The descriptors are built at import time,
so no generated code ties the package to one protobuf release. They use proto2 syntax, whose
explicit field presence gives the wire format of etcd's `oneof` fields. Enums are integers.
"""

from typing import Any, NamedTuple

from google.protobuf import descriptor_pb2, descriptor_pool, message_factory

Message = Any

_FIELDS: dict[str, dict[str, tuple[int, str]]] = {
    "Empty": {},
    "ResponseHeader": {
        "cluster_id": (1, "uint64"),
        "member_id": (2, "uint64"),
        "revision": (3, "int64"),
        "raft_term": (4, "uint64"),
    },
    "HeaderResponse": {"header": (1, "ResponseHeader")},
    "KeyValue": {"key": (1, "bytes"), "mod_revision": (3, "int64"), "value": (5, "bytes")},
    "RangeRequest": {
        "key": (1, "bytes"),
        "range_end": (2, "bytes"),
        "limit": (3, "int64"),
        "serializable": (7, "bool"),
    },
    "RangeResponse": {"header": (1, "ResponseHeader"), "kvs": (2, "repeated KeyValue")},
    "PutRequest": {"key": (1, "bytes"), "value": (2, "bytes")},
    "DeleteRangeRequest": {"key": (1, "bytes"), "range_end": (2, "bytes")},
    "RequestOp": {
        "request_range": (1, "RangeRequest"),
        "request_put": (2, "PutRequest"),
        "request_delete_range": (3, "DeleteRangeRequest"),
    },
    "ResponseOp": {"response_range": (1, "RangeResponse")},
    "Compare": {
        "target": (2, "int32"),
        "key": (3, "bytes"),
        "mod_revision": (6, "int64"),
        "value": (7, "bytes"),
    },
    "TxnRequest": {
        "compare": (1, "repeated Compare"),
        "success": (2, "repeated RequestOp"),
        "failure": (3, "repeated RequestOp"),
    },
    "TxnResponse": {
        "header": (1, "ResponseHeader"),
        "succeeded": (2, "bool"),
        "responses": (3, "repeated ResponseOp"),
    },
    "CompactionRequest": {"revision": (1, "int64"), "physical": (2, "bool")},
    "AlarmRequest": {"action": (1, "int32"), "member_id": (2, "uint64"), "alarm": (3, "int32")},
    "AlarmMember": {"member_id": (1, "uint64"), "alarm": (2, "int32")},
    "AlarmResponse": {"alarms": (2, "repeated AlarmMember")},
    "StatusResponse": {
        "header": (1, "ResponseHeader"),
        "version": (2, "string"),
        "db_size": (3, "int64"),
        "leader": (4, "uint64"),
        "raft_index": (5, "uint64"),
        "raft_term": (6, "uint64"),
        "raft_applied_index": (7, "uint64"),
        "is_learner": (10, "bool"),
    },
    "Member": {
        "id": (1, "uint64"),
        "name": (2, "string"),
        "peer_urls": (3, "repeated string"),
        "is_learner": (5, "bool"),
    },
    "MemberIdRequest": {"id": (1, "uint64")},
    "MemberAddRequest": {"peer_urls": (1, "repeated string"), "is_learner": (2, "bool")},
    "MemberAddResponse": {"member": (2, "Member"), "members": (3, "repeated Member")},
    "MemberListResponse": {"members": (2, "repeated Member")},
}
_COMPARE_MOD_REVISION = 2
_COMPARE_VALUE = 3
ALARM_DEACTIVATE = 2
ALARM_NOSPACE = 1


def _build_message_classes() -> dict[str, Any]:
    field_type = descriptor_pb2.FieldDescriptorProto
    file = descriptor_pb2.FileDescriptorProto(name="etcd.proto", syntax="proto2")
    for message_name, fields in _FIELDS.items():
        message = file.message_type.add(name=message_name)
        for name, (number, declaration) in fields.items():
            type_name = declaration.removeprefix("repeated ")
            field = message.field.add(name=name, number=number, label=field_type.LABEL_OPTIONAL)
            if type_name != declaration:
                field.label = field_type.LABEL_REPEATED
            if type_name in _FIELDS:
                field.type, field.type_name = field_type.TYPE_MESSAGE, f".{type_name}"
            else:
                field.type = getattr(field_type, f"TYPE_{type_name.upper()}")
    return message_factory.GetMessages([file], pool=descriptor_pool.DescriptorPool())


_CLASSES = _build_message_classes()


class Method(NamedTuple):
    """A unary RPC."""

    path: str
    request_class: Any
    response_class: Any


def _define_method(path: str, request_name: str, response_name: str) -> Method:
    return Method(f"/etcdserverpb.{path}", _CLASSES[request_name], _CLASSES[response_name])


TXN = _define_method("KV/Txn", "TxnRequest", "TxnResponse")
RANGE = _define_method("KV/Range", "RangeRequest", "RangeResponse")
DELETE_RANGE = _define_method("KV/DeleteRange", "DeleteRangeRequest", "HeaderResponse")
COMPACT = _define_method("KV/Compact", "CompactionRequest", "Empty")
STATUS = _define_method("Maintenance/Status", "Empty", "StatusResponse")
ALARM = _define_method("Maintenance/Alarm", "AlarmRequest", "AlarmResponse")
DEFRAGMENT = _define_method("Maintenance/Defragment", "Empty", "Empty")
MOVE_LEADER = _define_method("Maintenance/MoveLeader", "MemberIdRequest", "Empty")
MEMBER_LIST = _define_method("Cluster/MemberList", "Empty", "MemberListResponse")
MEMBER_ADD = _define_method("Cluster/MemberAdd", "MemberAddRequest", "MemberAddResponse")
MEMBER_REMOVE = _define_method("Cluster/MemberRemove", "MemberIdRequest", "Empty")
MEMBER_PROMOTE = _define_method("Cluster/MemberPromote", "MemberIdRequest", "Empty")


def compare_value(key: bytes, value: bytes) -> Message:
    """Return the condition that `key` exists and holds `value`."""
    return _CLASSES["Compare"](target=_COMPARE_VALUE, key=key, value=value)


def compare_revision(key: bytes, revision: int) -> Message:
    """Return the condition that `key` was last written at `revision` (0: does not exist)."""
    return _CLASSES["Compare"](target=_COMPARE_MOD_REVISION, key=key, mod_revision=revision)


def build_put(key: bytes, value: bytes) -> Message:
    return _CLASSES["RequestOp"](request_put={"key": key, "value": value})


def build_delete(key: bytes, range_end: bytes) -> Message:
    return _CLASSES["RequestOp"](request_delete_range={"key": key, "range_end": range_end})


def build_range(
    key: bytes, range_end: bytes | None = None, *, limit: int = 0, serializable: bool = True
) -> Message:
    """Return a read. A serializable read may be stale, but shows only committed writes.

    A read of one key omits `range_end`: etcd takes an empty one for the end of the key space.
    """
    return _CLASSES["RequestOp"](
        request_range={
            "key": key,
            "range_end": range_end,
            "limit": limit,
            "serializable": serializable,
        }
    )
