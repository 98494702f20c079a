"""The file of a record. A thread writes it, because an append can wait for seconds while the hosts sync their disks."""

import queue
import threading


class Record:
    def __init__(self, path):
        self.file, self.lines = open(path, "a", buffering=1), queue.Queue()
        self.error = None
        threading.Thread(target=self.write, daemon=True).start()

    def add(self, line):
        self.lines.put(line + "\n")

    def write(self):
        while True:
            line = self.lines.get()
            try:
                self.file.write(line)
            except OSError as error:
                self.error = error
            self.lines.task_done()

    def flush(self):
        """Returns once the file has every line that was added, and fails if one could not be written."""
        self.lines.join()
        if self.error:
            raise self.error
