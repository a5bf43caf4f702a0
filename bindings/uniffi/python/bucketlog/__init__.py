"""Save and verify encrypted notes and files on a Bucketlog network."""

import atexit
import typing

if typing.TYPE_CHECKING:
    # The generated class gets its subclasses by assignments, which a type checker does not follow.
    class BucketlogError(Exception):
        InvalidInput: type["BucketlogError"]
        NotFound: type["BucketlogError"]
        Unavailable: type["BucketlogError"]
        Verification: type["BucketlogError"]
        Refused: type["BucketlogError"]
        LimitExceeded: type["BucketlogError"]
        PaymentRequired: type["BucketlogError"]
        StorageFull: type["BucketlogError"]
        StorageDeleted: type["BucketlogError"]
        Other: type["BucketlogError"]


from ._generated import *  # noqa: F403
from ._generated import wait_for_callbacks

atexit.register(wait_for_callbacks)
