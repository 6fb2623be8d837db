// The tests call `chrome.tabs` in this worker.
chrome.runtime.onInstalled.addListener(() => {});
