"""The tests need a running cluster in their environment. TestPythonClient of test/clients provides one."""

import gzip
import os
import uuid

import pytest
from botocore.session import Session

import mobula


@pytest.fixture(scope="session")
def client():
    return mobula.Client()


@pytest.fixture(scope="session")
def s3():
    return Session().create_client("s3", endpoint_url=os.environ["AWS_ENDPOINT_URL"])


class Bucket:
    def __init__(self, s3):
        self._s3, self._name = s3, f"test-{uuid.uuid4()}"
        self.url = f"s3://{self._name}/"
        s3.create_bucket(Bucket=self._name)

    def put_object(self, key, data):
        self._s3.put_object(Bucket=self._name, Key=key, Body=data)
        return self.url + key

    def put_reads(self, key, *sequences):
        text = "".join(f"@read\tRG:Z:1\n{sequence}\n+\n{'I' * len(sequence)}\n" for sequence in sequences)
        return self.put_object(key, gzip.compress(text.encode()))


@pytest.fixture
def bucket(s3):
    return Bucket(s3)
