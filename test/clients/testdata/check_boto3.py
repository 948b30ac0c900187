"""Checks boto3 with its default settings against $AWS_ENDPOINT_URL and the empty bucket $BUCKET."""

import io
import os
import random
import ssl
import time
import unittest
import urllib.error
import urllib.request

import boto3
from botocore.compat import HAS_CRT
from botocore.config import Config
from botocore.exceptions import ClientError

BUCKET = os.environ["BUCKET"]
LARGE = random.Random(1).randbytes(20 * 2**20)
s3 = boto3.client("s3")


def read_object(key, **arguments):
    return s3.get_object(Bucket=BUCKET, Key=key, **arguments)["Body"].read()


def presign(operation, key, client=s3, lifetime=600, **parameters):
    return client.generate_presigned_url(operation, {"Bucket": BUCKET, "Key": key, **parameters}, lifetime)


def send_request(url, method="GET", data=None, headers=None):
    """Returns the status, headers and body of an unsigned request."""
    context = ssl.create_default_context(cafile=os.environ.get("AWS_CA_BUNDLE"))
    try:
        response = urllib.request.urlopen(urllib.request.Request(url, data, headers or {}, method=method), context=context)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.status, response.headers, response.read()


class Boto3Test(unittest.TestCase):
    def assert_status(self, expected, operation, **arguments):
        with self.assertRaises(ClientError) as caught:
            operation(Bucket=BUCKET, **arguments)
        self.assertEqual(expected, caught.exception.response["ResponseMetadata"]["HTTPStatusCode"])

    def test_every_checksum_and_size_stores_exact_bytes(self):
        algorithms = ["CRC32", "SHA1", "SHA256"] + (["CRC32C", "CRC64NVME"] if HAS_CRT else [])
        for algorithm in algorithms:
            for body in (b"", b"x", LARGE):
                with self.subTest(algorithm=algorithm, size=len(body)):
                    stored = s3.put_object(Bucket=BUCKET, Key="checksum", Body=body, ChecksumAlgorithm=algorithm)
                    reply = s3.get_object(Bucket=BUCKET, Key="checksum")
                    self.assertTrue(reply["Body"].read() == body)
                    self.assertEqual(stored["Checksum" + algorithm], reply["Checksum" + algorithm])
                    self.assertNotIn("ContentEncoding", reply)

    def test_wrong_checksum_keeps_the_old_object(self):
        s3.put_object(Bucket=BUCKET, Key="kept", Body=b"old")
        self.assert_status(400, s3.put_object, Key="kept", Body=b"new", ChecksumCRC32="AAAAAA==")
        self.assertEqual(b"old", read_object("kept"))

    def test_subresources_never_change_the_bytes(self):
        s3.put_object(Bucket=BUCKET, Key="tagged", Body=b"data")
        tags = [{"Key": "sample", "Value": "NA12878"}]
        s3.put_object_tagging(Bucket=BUCKET, Key="tagged", Tagging={"TagSet": tags})
        self.assertEqual(tags, s3.get_object_tagging(Bucket=BUCKET, Key="tagged")["TagSet"])
        s3.delete_object_tagging(Bucket=BUCKET, Key="tagged")
        self.assert_status(501, s3.put_object_acl, Key="tagged", ACL="public-read")
        self.assert_status(400, s3.put_object_retention, Key="tagged", Retention={"Mode": "GOVERNANCE"})
        self.assertEqual(b"data", read_object("tagged"))

    def test_empty_uploads_do_not_disturb_the_connection(self):
        for index in range(50):
            reply = s3.put_object(Bucket=BUCKET, Key="alternating", Body=io.BytesIO(b"data" * (index % 2)))
            self.assertEqual(0, reply["ResponseMetadata"]["RetryAttempts"])

    def test_multipart_object_is_read_whole_and_in_ranges(self):
        s3.upload_fileobj(io.BytesIO(LARGE), BUCKET, "multipart")
        self.assertRegex(s3.head_object(Bucket=BUCKET, Key="multipart")["ETag"], r'^"[0-9a-f]{32}-3"$')
        downloaded = io.BytesIO()
        s3.download_fileobj(BUCKET, "multipart", downloaded)
        self.assertTrue(downloaded.getvalue() == read_object("multipart") == read_object("multipart", Range="bytes=0-") == LARGE)
        reply = s3.get_object(Bucket=BUCKET, Key="multipart", Range="bytes=4-7")
        self.assertEqual(LARGE[4:8], reply["Body"].read())
        self.assertEqual([], [name for name in reply if name.startswith("Checksum")])
        s3.copy({"Bucket": BUCKET, "Key": "multipart"}, BUCKET, "multipart-copy")
        self.assertTrue(read_object("multipart-copy") == LARGE)

    def test_presigned_urls_serve_a_browser(self):
        key = "igv/a b+c é.bam"
        for client, marker in ((s3, "AWSAccessKeyId="), (boto3.client("s3", config=Config(signature_version="s3v4")), "X-Amz-Signature=")):
            with self.subTest(marker):
                upload_url = presign("put_object", key, client, ContentType="application/x-bam", Metadata={"lane": "1"})
                self.assertIn(marker, upload_url)
                headers = {"Content-Type": "application/x-bam", "x-amz-meta-lane": "1"}
                self.assertEqual(200, send_request(upload_url, "PUT", b"0123456789", headers)[0])
                self.assertEqual({"lane": "1"}, s3.head_object(Bucket=BUCKET, Key=key)["Metadata"])

                url = presign("get_object", key, client, ResponseContentDisposition='attachment; filename="a b.bam"')
                origin = {"Origin": "https://igv.example"}
                status, headers, _ = send_request(url, "OPTIONS", headers={**origin, "Access-Control-Request-Method": "GET", "Access-Control-Request-Headers": "range"})
                self.assertEqual((200, "range"), (status, headers["Access-Control-Allow-Headers"]))
                status, headers, body = send_request(url, headers={**origin, "Range": "bytes=4-7"})
                self.assertEqual((206, "bytes 4-7/10", b"4567"), (status, headers["Content-Range"], body))
                self.assertIn("Content-Range", headers["Access-Control-Expose-Headers"])
                self.assertIn("sandbox", headers["Content-Security-Policy"])
                expiring_url = presign("get_object", key, client, lifetime=1)
                time.sleep(2)
                self.assertEqual(403, send_request(expiring_url)[0])

    def test_version_2_url_grants_only_the_signed_request(self):
        for key in ("signed", "other"):
            s3.put_object(Bucket=BUCKET, Key=key, Body=key.encode())
        url, upload_url = presign("get_object", "signed"), presign("put_object", "signed")
        for expected, arguments in (
            (403, (url.replace("/signed", "/other"),)),
            (403, (url, "DELETE")),
            (403, (url + "&tagging",)),
            (400, (url + "&attributes",)),
            (403, (upload_url, "PUT", None, {"x-amz-copy-source": BUCKET + "/other"})),
            (403, (upload_url + "&x-amz-copy-source=" + BUCKET + "/other", "PUT")),
            (400, (upload_url + "&X-Amz-Copy-Source=" + BUCKET + "/other", "PUT")),
            (400, (presign("get_object", "signed", lifetime=8 * 86400),)),
        ):
            self.assertEqual(expected, send_request(*arguments)[0], arguments)
        # The host is not signed, so it must not select the bucket.
        s3.put_object(Bucket=BUCKET, Key=BUCKET + "/signed", Body=b"virtual-hosted")
        self.assertEqual(b"signed", send_request(url, headers={"Host": BUCKET + ".localhost"})[2])
        status, _, body = send_request(s3.generate_presigned_url("list_objects_v2", {"Bucket": BUCKET}))
        self.assertEqual(400, status)
        self.assertIn(b"s3v4", body)


if __name__ == "__main__":
    unittest.main()
