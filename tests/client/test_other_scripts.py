"""Language tags, the scripts that they ask for, and word lists in scripts with no spaces."""

import numpy as np
import pytest

from micmesh.client.asr.engine import Reading, Request, evenly_timed, split_words
from micmesh.client.asr.passes import Passes
from micmesh.client.asr.scripts import in_script
from micmesh.client.asr.spelling import respelt
from micmesh.client.lines import Vocabulary
from micmesh.common import InputError
from micmesh.proxy.meetings.settings import Settings


def words_of(text):
    return evenly_timed(split_words(text), 0, 3)


def text_of(words):
    return "".join(word.text for word in words).strip()


@pytest.mark.parametrize(
    ("tag", "code"),
    [
        *[("zh-TW", "zh"), ("zh_cn", "zh"), ("cmn-Hant", "zh"), ("en-GB", "en"), ("pt-BR", "pt"), ("es-419", "es")],
        *[("nb", "no"), ("nb-NO", "no"), ("nn", "nn"), ("fil", "tl"), ("tl", "tl"), ("jv", "jw"), ("jw", "jw")],
        *[("iw", "he"), ("deu", "de"), ("DE-ch", "de"), ("az-Latn-AZ", "az"), ("sr-Latn-RS", "sr")],
    ],
)
def test_a_tag_gives_the_recogniser_its_language(tag, code):
    assert Vocabulary((tag,)).codes == (code,)


@pytest.mark.parametrize("tag", ["english", "en-", "tlh", "und", "x-ours", "hi-Latn", "", "en\n", "中文", "en-" * 500])
def test_a_tag_that_captions_cannot_serve_is_refused(tag):
    with pytest.raises(InputError, match="captions"):
        Vocabulary((tag,))


def test_a_meeting_keeps_its_tags_as_browsers_can_read_them():
    notes = Settings(languages=["zh_tw", "ZH-TW", " EN-gb", "tl"]).as_notes()
    assert notes == {"languages": "zh-TW en-GB tl"}


def test_a_recogniser_of_english_knows_british_english():
    passes = Passes(Reading, Reading, is_multilingual=False)
    assert passes.knows(("en-GB", "en-US")) and not passes.knows(("en-GB", "de"))


@pytest.mark.parametrize("is_whole", [False, True], ids=["draft", "final"])
@pytest.mark.parametrize(
    ("tags", "heard", "written"),
    [
        ("en zh-TW", "我们以后讨论头发和發展, OK。", "我們以後討論頭髮和發展, OK。"),
        ("zh-HK", "我们在里面。", "我們在裏面。"),
        ("zh-CN", "我們以後讨论。", "我们以后讨论。"),
        ("zh", "我們以後讨论。", "我们以后讨论。"),
        ("zh", "", ""),
        ("sr-Latn", "Љубав и džep.", "Ljubav i džep."),
        ("sr-Cyrl", "Ljubav и džep, Windows.", "Љубав и џеп, Windows."),
        ("sr", "Ljubav i džep.", "Ljubav i džep."),
        ("zh-CN ja", "會議の後で。", "會議の後で。"),
    ],
)
def test_a_line_is_written_in_the_script_of_its_tag(tags, heard, written, is_whole):
    def read(request):
        return Reading(words_of(heard), request.languages[-1])

    vocabulary = Vocabulary(tuple(tags.split()))
    request = Request(np.ones(16000, np.float32), vocabulary.codes, written=vocabulary.written)
    words = Passes(read, read, in_script=in_script).hear(request, is_whole=is_whole).reading.words
    assert text_of(words) == written
    assert [word.start for word in words] == [word.start for word in words_of(heard)]


NEAR_MISSES = [
    ("本日はマイクロメシュの話です。", ["マイクロメッシュ"], "本日はマイクロメッシュの話です。"),
    ("本日はクバネティスの話です。", ["クバネテス"], "本日はクバネテスの話です。"),
    ("今天介绍科尔万会议中心。", ["科尔凡会议中心"], "今天介绍科尔凡会议中心。"),
    ("请王小明和李晓红发言。", ["王晓明", "李小红"], "请王晓明和李小红发言。"),
    ("오늘은 마이크로메쉬를 소개합니다.", ["마이크로메시"], "오늘은 마이크로메시를 소개합니다."),
    ("วันนี้คุณสมชัยจะพูดเรื่องไมโครเมส", ["ไมโครเมช"], "วันนี้คุณสมชัยจะพูดเรื่องไมโครเมช"),
]


@pytest.mark.parametrize(("heard", "listed", "right"), NEAR_MISSES)
def test_a_near_miss_is_respelt_where_no_space_sets_it_apart(heard, listed, right):
    words = respelt(words_of(heard), listed, lambda _: True, lambda _: 0.0)
    assert text_of(words) == right
    assert words == tuple(sorted(words)) and (words[0].start, words[-1].end) == (0, 3)


@pytest.mark.parametrize(("heard", "listed", "_"), NEAR_MISSES)
def test_it_stays_if_the_sound_is_against_the_entry(heard, listed, _):
    def judge(text):
        return 0.0 if text.strip() == heard else -3.0

    assert text_of(respelt(words_of(heard), listed, lambda _: True, judge)) == heard


@pytest.mark.parametrize(
    ("heard", "listed"),
    [
        ("请王小明发言。", ["王小红", "王小明"]),
        ("このコンピュータの話。", ["コンピューター"]),
        ("在第3会议室。", ["第5会议室"]),
        ("请小王。明天见。", ["王小明"]),
    ],
    ids=["another entry", "a particle", "a digit", "a full stop"],
)
def test_an_entry_takes_nothing_that_is_not_its_own(heard, listed):
    assert text_of(respelt(words_of(heard), listed, lambda _: True, lambda _: 0.0)) == heard
